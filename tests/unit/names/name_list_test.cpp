#include <gtest/gtest.h>

#include "base/error.h"
#include "crypto/blinding.h"
#include "names/list_signing.h"
#include "support.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

std::optional<ListError> refusal(ByteSpan file) {
  const auto opened = open_list(service(1), file);
  const auto* error = std::get_if<ListError>(&opened);
  return error != nullptr ? std::optional(*error) : std::nullopt;
}

NameList list_of(std::size_t count, std::size_t length) {
  NameList list;
  const ServiceKey key = service(2);
  for (std::size_t i = 0; i < count; ++i) {
    list.entries.push_back({fmt::format("{:0{}}", i, length), key});
  }
  return list;
}

TEST(Name, IsAsciiAndCannotPassForAnAddress) {
  EXPECT_EQ(parse_name(" Tips.My-Paper2.LANTERN.\n"), (NameParts{"tips", "my-paper2"}));
  EXPECT_TRUE(parse_name(std::string(32, 'a') + ".lantern"));
  const std::string address = format_address(service(1));
  std::string deep = "lantern";
  while (deep.size() <= 253) deep.insert(0, "a.");
  for (const std::string& host : std::vector<std::string>{address,
                                                          address.substr(1),
                                                          address.substr(23),
                                                          "tips." + address,
                                                          address + ".paper.lantern",
                                                          "t\xd1\x96ps.lantern",
                                                          "xn--tps-jhd.lantern",
                                                          "-a.lantern",
                                                          "a-.lantern",
                                                          "a_b.lantern",
                                                          "a b.lantern",
                                                          std::string("a\0.lantern", 10),
                                                          ".lantern",
                                                          "a..lantern",
                                                          ".a.lantern",
                                                          "lantern",
                                                          "tips",
                                                          "tips.lantern.example",
                                                          "",
                                                          deep}) {
    EXPECT_FALSE(parse_name(host)) << host;
  }
}

TEST(NameList, OpensOnlyAsItsPublisherSignedIt) {
  const Bytes file = sign_list(identity(1), tips_at(2, 7));
  const auto list = std::get<NameList>(open_list(service(1), file));
  EXPECT_EQ(list.serial, 7);
  EXPECT_EQ(list.find("tips"), service(2));
  EXPECT_FALSE(list.find("tip") || list.find("tipsy"));

  EXPECT_EQ(refusal(sign_list(identity(3), list)), ListError::kForged);
  for (std::size_t at = 0; at < file.size(); ++at) {
    Bytes changed = file;
    changed[at] ^= 1;
    EXPECT_TRUE(refusal(changed) && refusal(ByteSpan(file).first(at))) << at;
  }
  Bytes longer = file;
  longer.push_back(0);
  EXPECT_EQ(refusal(longer), ListError::kForged);
}

TEST(NameList, SigningKeysSignNoListAtAnySerial) {
  const IdentityKey seized(delegate(identity(1), Period{5}, 4h).signing_seed);
  EXPECT_EQ(refusal(sign_list(seized, tips_at(9, UINT64_MAX))), ListError::kForged);
}

TEST(NameList, TheLargestFitsAndALargerIsRefused) {
  EXPECT_FALSE(refusal(sign_list(identity(1), list_of(kMostListedNames, kLongestName))));
  EXPECT_EQ(refusal(sign_list(identity(1), list_of(1010, kLongestName))), ListError::kOversized);
  EXPECT_EQ(refusal(sign_list(identity(1), list_of(1001, 4))), ListError::kMalformed);
}

TEST(NameList, EvenItsPublisherCanListOnlyNamesAndEachOnce) {
  for (const auto& names : std::vector<std::vector<std::string>>{
           {"a", "a"}, {"b", "a"}, {""}, {"Tips"}, {"a.b"}, {"a\n"}, {std::string(56, 'a')}}) {
    NameList list;
    for (const std::string& name : names) list.entries.push_back({name, service(2)});
    EXPECT_EQ(refusal(sign_list(identity(1), list)), ListError::kMalformed) << names[0];
  }
}

TEST(NameList, ALaterReleaseCanAddToIt) {
  NameList list = tips_at(2, 1);
  list.extensions.set(wire::may_ignore(1), bytes_of("more"));
  EXPECT_FALSE(refusal(sign_list(identity(1), list)));
  list.extensions.set(wire::must_understand(2), {});
  EXPECT_EQ(refusal(sign_list(identity(1), list)), ListError::kMalformed);
}

TEST(ListSigning, SerialsRiseThoughTheClockGoesBackOrTheNoteIsLost) {
  const TempFolder folder;
  const auto sign_at = [&](std::chrono::seconds time) {
    write_next_list(identity(1), {{"tips", service(2)}}, WallTime(time), folder / "note",
                    folder / "site/list");
    return std::get<NameList>(open_list(service(1), read_file(folder / "site/list").value()))
        .serial;
  };
  EXPECT_EQ(sign_at(1000s), 1000);
  EXPECT_EQ(sign_at(1000s), 1001);
  EXPECT_EQ(sign_at(5s), 1002);
  remove_file(folder / "note");
  EXPECT_EQ(sign_at(2000s), 2000);
  EXPECT_EQ(status(folder / "site/list").permissions(), std::filesystem::perms{0644});
}

TEST(ListSigning, ReplacesNothingButAList) {
  const TempFolder folder;
  replace_file(folder / "key", bytes_of("secret"));
  EXPECT_THROW(write_next_list(identity(1), {}, {}, folder / "note", folder / "key"), UsageError);
  EXPECT_EQ(read_file(folder / "key"), copy_of(bytes_of("secret")));
}

}  // namespace
}  // namespace lh
