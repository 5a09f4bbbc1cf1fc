#include "acl/guest_list.h"

#include <gtest/gtest.h>

#include <fstream>

#include "acl/allow_list.h"
#include "base/error.h"
#include "crypto/client_key_text.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

class GuestListFile : public testing::Test {
 protected:
  // Nothing if it is refused.
  std::optional<GuestList> load(std::string_view content) {
    std::ofstream(file, std::ios::binary) << content;
    try {
      return load_guests(file).value().guests;
    } catch (const UsageError& error) {
      EXPECT_TRUE(std::string_view(error.what()).starts_with(file.string())) << error.what();
      return std::nullopt;
    }
  }

  const TempFolder folder;
  const Path file = folder / "ssh.clients";
  const GuestList guests{{"alice", DhKey::generate().public_key()},
                         {"checksum", DhKey::generate().public_key()}};
};

TEST_F(GuestListFile, NoFlippedBitAndNoCutChangesWhoIsAllowed) {
  replace_file(file, stored_form(guests));
  const std::string whole(text_of(read_file(file).value()));
  ASSERT_EQ(load(whole), guests);
  for (std::size_t at = 0; at < whole.size(); ++at) {
    EXPECT_EQ(load(whole.substr(0, at)).value_or(guests), guests) << at;
    for (int bit = 0; bit < 8; ++bit) {
      std::string flipped = whole;
      flipped[at] = static_cast<char>(flipped[at] ^ (1 << bit));
      EXPECT_EQ(load(flipped).value_or(guests), guests) << flipped;
    }
  }
}

TEST_F(GuestListFile, WhatTheFirstReleaseWroteStillOpens) {
  const std::string head =
      "# Who may visit. Written by 'lanternhouse service allow' and 'revoke'.\n";
  EXPECT_EQ(load(head), GuestList());
  EXPECT_EQ(load(head + "alice = \"" + to_hex(guests.at("alice").bytes) + "\"\n"),
            GuestList{*guests.begin()});
  const GuestList mistyped{{"bob", DhPublic{}}};
  EXPECT_EQ(load(head + "bob = \"" + to_hex(DhPublic{}.bytes) + "\"\n"), mistyped);
  EXPECT_EQ(load(text_of(stored_form(mistyped))), mistyped);
}

TEST_F(GuestListFile, OneThatCannotBeWrittenIsNoTroubleOnceItAgrees) {
  ManualScheduler scheduler;
  AllowList kept(scheduler, file);
  replace_file(file, stored_form(guests));
  kept.adopt({guests});
  // No draft can take this name.
  make_private_folder(Path(file.string() + ".draft") / "in the way");
  std::optional<std::string> outcome;
  const DiskDone note = [&](const auto& failure) { outcome = failure; };

  kept.allow("carol", DhKey::generate().public_key(), note);
  scheduler.advance(5s);
  EXPECT_TRUE(outcome);
  EXPECT_FALSE(kept.failure());

  kept.revoke("checksum", note);
  scheduler.advance(5s);
  EXPECT_TRUE(kept.failure());
  kept.adopt({load("alice = \"" + format_client_key(guests.at("alice")) + "\"\n").value(), true});
  scheduler.advance(5s);
  EXPECT_FALSE(kept.failure());
}

TEST_F(GuestListFile, NeitherARepeatedWriteNorTheLastOneReplacesAnEdit) {
  const Path obstacle = file.string() + ".draft";
  const std::string edit = "# Nobody\n";
  ManualScheduler scheduler;
  {
    AllowList kept(scheduler, file);
    replace_file(file, stored_form(guests));
    kept.adopt({guests});
    make_private_folder(obstacle / "in the way");
    kept.revoke("checksum", [](const auto& /*failure*/) {});
    scheduler.advance(5s);
    load(edit);
    remove_all(obstacle);
    scheduler.advance(5s);
    EXPECT_TRUE(kept.failure());
  }
  EXPECT_EQ(text_of(read_file(file).value()), edit);
}

}  // namespace
}  // namespace lh
