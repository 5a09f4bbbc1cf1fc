#include "access/access_settings.h"
#include "cli/access_options.h"
#include "cli/commands.h"

int main(int argc, char** argv) {
  // In the order that --help lists them.
  // clang-format off
  const std::vector<lh::Command> commands{
      lh::with_access_options(lh::serve_command()),
      lh::service_add_command(), lh::service_remove_command(), lh::service_list_command(),
      lh::service_allow_command(), lh::service_revoke_command(),
      lh::service_key_command(), lh::service_sign_command(), lh::service_retire_command(),
      lh::with_access_options(lh::share_command()), lh::with_access_options(lh::receive_command()),
      lh::browse_command(),
      lh::with_access_options(lh::client_command()),
      lh::client_key_command(),
      lh::name_add_command(), lh::name_remove_command(), lh::name_list_command(),
      lh::name_follow_command(), lh::name_unfollow_command(), lh::name_refresh_command(),
      lh::name_sign_command(),
      lh::connect_command(),
      lh::run_program_command(),
      lh::status_command(),
      lh::reload_command(),
      lh::restart_command(),
      lh::rejoin_command(),
      lh::sleep_command(), lh::wake_command(), lh::network_changed_command(),
      lh::publish_command(),
      lh::fetch_command(),
      lh::check_command(),
      lh::relay_command(),
      lh::bridge_command(),
      lh::authority_command(),
      lh::authority_init_command(),
      lh::authority_vote_command(),
      lh::recovery_draft_command(),
      lh::recovery_sign_command(),
      lh::network_create_command(),
      lh::network_fallbacks_command(),
      lh::network_fingerprint_command(),
      lh::network_status_command(),
      lh::testnet_up_command(),
      lh::testnet_status_command(),
      lh::testnet_start_command(),
      lh::testnet_add_command(),
      lh::testnet_down_command(),
  };
  // clang-format on
  return lh::run_command(commands, {argv + 1, argv + argc});
}
