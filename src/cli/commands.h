#pragma once

#include "cli/command.h"

namespace lh {

Command serve_command();
Command service_add_command();
Command service_remove_command();
Command service_list_command();
Command service_allow_command();
Command service_revoke_command();
Command service_key_command();
Command service_sign_command();
Command service_retire_command();
Command share_command();
Command receive_command();
Command client_command();
Command client_key_command();
Command name_add_command();
Command name_remove_command();
Command name_list_command();
Command name_follow_command();
Command name_unfollow_command();
Command name_refresh_command();
Command name_sign_command();
Command browse_command();
Command connect_command();
Command run_program_command();
Command fetch_command();
Command check_command();
Command status_command();
Command reload_command();
Command restart_command();
Command rejoin_command();
Command publish_command();
Command sleep_command();
Command wake_command();
Command network_changed_command();

Command relay_command();
Command bridge_command();
Command authority_command();
Command authority_init_command();
Command authority_vote_command();
Command recovery_draft_command();
Command recovery_sign_command();
Command network_create_command();
Command network_fallbacks_command();
Command network_fingerprint_command();
Command network_status_command();
Command testnet_up_command();
Command testnet_status_command();
Command testnet_start_command();
Command testnet_add_command();
Command testnet_down_command();

}  // namespace lh
