#include <gtest/gtest.h>

#include "base/random.h"
#include "drop/incoming_file.h"
#include "drop/message.h"
#include "drop/multipart.h"
#include "drop/part_head.h"
#include "support/temp_folder.h"

namespace lh::drop {
namespace {

struct Form {
  Form() {
    parts.on_begin = [this](const HttpMessage& head) {
      seen += "<" + file_name_in(head.header("content-disposition").value_or("")) + ">";
    };
    parts.on_content = [this](ByteSpan bytes) { seen += text_of(bytes); };
    parts.on_end = [this] { seen += "</>"; };
  }
  Multipart parts{"edge"};
  std::string seen;
};

constexpr std::string_view kBody =
    "--edge\r\nContent-Disposition: form-data; name=\"f\"; filename=\"a; b.txt\"\r\n\r\n"
    "one\r\n--edg\r\n\r\n--edge\r\ncontent-disposition: form-data; name=\"note\"\r\n\r\n"
    "\r\n--edge--\r\n";

std::string seen_of(std::string_view body, std::size_t step) {
  Form form;
  for (std::size_t at = 0; at < body.size(); at += step) {
    EXPECT_TRUE(form.parts.take(bytes_of(body.substr(at, step))));
  }
  EXPECT_TRUE(form.parts.take_end());
  return form.seen;
}

TEST(Multipart, PartsAreTheSameHoweverTheBodyIsSplit) {
  for (std::size_t step = 1; step <= kBody.size(); ++step) {
    EXPECT_EQ(seen_of(kBody, step), "<a; b.txt>one\r\n--edg\r\n</><></>");
  }
}

TEST(Multipart, AnEmptyPartMayShareItsBlankLineWithTheBoundary) {
  constexpr std::string_view kTight =
      "--edge\r\nContent-Disposition: form-data; filename=a\r\n\r\n"
      "--edge\r\nContent-Disposition: form-data; filename=b\r\n\r\n--e\r\n--edge--";
  for (std::size_t step = 1; step <= kTight.size(); ++step) {
    EXPECT_EQ(seen_of(kTight, step), "<a></><b>--e</>");
  }
}

TEST(Multipart, AFilesNameIsReadAsSendersWriteIt) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"(name="f"; filename="notes\")", R"(notes\)"},
      {R"(filename="C:\a\b.txt" ; size=1)", R"(C:\a\b.txt)"},
      {R"(filename="say \"x\".txt")", R"(say "x".txt)"},
      {R"(name="; filename=a"; FILENAME = é.pdf)", "é.pdf"},
      {"name=file[]; bare; filename=a", "a"},
      {"filename=e; filename*=utf-8'fr'%C3%A9's", "é's"},
      {"name=f", ""}};
  for (const auto& [given, name] : cases) EXPECT_EQ(file_name_in("form-data; " + given), name);
}

TEST(Multipart, NoPartEndsBeforeItsBoundary) {
  const std::size_t first_end = kBody.find("content-disposition");
  for (std::size_t size = 0; size < first_end; ++size) {
    Form form;
    ASSERT_TRUE(form.parts.take(bytes_of(kBody.substr(0, size))));
    EXPECT_EQ(form.seen.find("</>"), std::string::npos);
  }
}

TEST(Multipart, DamageNeverEndsAPartThatDidNotBegin) {
  Random random(1);
  for (int i = 0; i < 5000; ++i) {
    Bytes body = copy_of(bytes_of(kBody));
    for (int j = 0; j < 2; ++j) body[random.below(body.size())] = random();
    Multipart parts("edge");
    int open = 0;
    parts.on_begin = [&](const auto& /*name*/) { EXPECT_EQ(open++, 0); };
    parts.on_end = [&] { EXPECT_EQ(open--, 1); };
    const bool sound = parts.take(body);
    EXPECT_TRUE(!parts.take_end() || (sound && open == 0));
  }
}

TEST(SafeName, ItIsOnePlainFilesName) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"../../etc/passwd", "passwd"},
      {"C:\\Users\\me\\résumé 報告.pdf", "résumé 報告.pdf"},
      {"..", "_.."},
      {"/", "upload"},
      {" .bashrc ", "_.bashrc"},
      {"-rf", "_-rf"},
      {"a\x1b[2J\nb<i>", "a_[2J_b_i_"},
      {std::string("a\0b", 3), "a_b"},
      {"photo\xe2\x80\xaegpj.exe", "photo_gpj.exe"},  // NOLINT(misc-misleading-bidirectional)
      {"notes\\", "notes"},
      {"a\xf4\x90\x80\x80.txt", "a_.txt"},
      {"cut\xc3", "cut_"}};
  for (const auto& [given, safe] : cases) EXPECT_EQ(safe_name(given), safe);
  const std::string stem(199, 'a');
  EXPECT_EQ(safe_name(stem + "éé.txt"), stem + ".txt");
}

TEST(IncomingFile, ItReplacesNothingAndLeavesNothingUnlessKept) {
  const TempFolder folder;
  std::filesystem::create_symlink(folder.path() / "elsewhere", folder.path() / "a.txt");
  for (const char* name : {"a (2).txt", "a (3).txt"}) {
    const Arrival arrival(folder.path());
    IncomingFile file(arrival);
    file.write(bytes_of(name));
    EXPECT_EQ(read_file(file.keep({"a.txt"})), copy_of(bytes_of(name)));
    EXPECT_TRUE(exists(folder.path() / name));
  }
  IncomingFile(Arrival(folder.path())).write(bytes_of("cut"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 3);
}

TEST(IncomingFile, OneThatWasSetAsideIsKeptOrDeletedLikeAnother) {
  const TempFolder folder;
  {
    const Arrival arrival(folder.path());
    IncomingFile kept(arrival);
    IncomingFile cut(arrival);
    for (IncomingFile* file : {&kept, &cut}) {
      file->write(bytes_of("whole"));
      file->finish();
      file->set_aside();
    }
    EXPECT_EQ(read_file(kept.keep({"a"})), copy_of(bytes_of("whole")));
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 1);
}

TEST(Arrival, ASweepTakesWhatACrashLeftAndSparesAnotherDropsUpload) {
  const TempFolder folder;
  Arrival live(folder.path());
  live.set_tag("11111111-");
  create_directories(folder.path() / ".incomplete-0123456789abcdef22222222-");
  replace_file(folder.path() / ".incomplete-0123456789abcdef22222222-/part", bytes_of("x"));
  replace_file(folder.path() / ".incomplete-fedcba9876543210", bytes_of("x"));
  std::vector<std::string> cut;
  Arrival::sweep(folder.path(), [&](const std::string& tag) { cut.push_back(tag); });
  EXPECT_EQ(cut, std::vector<std::string>{"22222222-"});
  // The live upload's own folder, and its tip's.
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 2);
}

TEST(Arrival, ATagIsLeftToTheSweepUntilATryIsWhole) {
  for (const bool is_whole : {false, true}) {
    const TempFolder folder;
    for (const bool is_first : {true, false}) {
      Arrival arrival(folder.path());
      arrival.set_tag("11111111-");
      if (is_first) arrival.leave_to_sweep();
      if (!is_first && is_whole) arrival.clear_tag("11111111-");
    }
    int cut = 0;
    Arrival::sweep(folder.path(), [&](const std::string& /*tag*/) { ++cut; });
    EXPECT_EQ(cut, is_whole ? 0 : 1);
    EXPECT_TRUE(is_empty(folder.path()));
  }
}

TEST(Message, KeepsEveryScriptAndCannotDriveATerminal) {
  EXPECT_EQ(plain_text("مرحبا\tné 🙂\r\n<b>\rend"), "مرحبا\tné 🙂\n<b>\nend\n");
  EXPECT_EQ(plain_text(std::string("\x1b[2J\0\x7f\xc2\x9b\n", 9)), "␛[2J␀␡\uFFFD\n");
  for (const char* bad : {"caf\xe9", "\xc0\x9b", "\xed\xa0\x80", "\xf0\x9f\x99"}) {
    EXPECT_EQ(plain_text(bad), std::nullopt);
  }
}

}  // namespace
}  // namespace lh::drop
