#pragma once

#include <filesystem>

#include "base/bytes.h"

// Each of these throws Error, naming the path and the cause.
namespace lh {

using Path = std::filesystem::path;

// Nothing if the file does not exist.
std::optional<Bytes> read_file(const Path& path);

// Makes a folder and its parents. If it is new, only its owner may enter it.
void make_private_folder(const Path& path);

// Returns once the file's name is on disk.
void sync_parent(const Path& path);

// Does nothing if it is missing.
void remove_file(const Path& path);

// What a file holds if only the last step of replacing it fails, the sync of its folder. After a
// power cut it may then hold either. kOld takes a file system that can exchange two names.
enum class IfUnsynced : std::uint8_t { kNew, kOld };

// Both write for the owner alone, all or nothing, and return once the file is on disk.
// Only one process at a time may replace a given file.
void replace_file(const Path& path, ByteSpan content, IfUnsynced left = IfUnsynced::kNew);
// Never overwrites: returns false if the file exists. Where a file must have a name, as on FAT, NFS
// and FUSE, a killed writer leaves a draft, PATH.unfinished, until the next one comes.
[[nodiscard]] bool create_file(const Path& path, ByteSpan content);
// As `create_file`, for a secret that must never be under another name. In place of a draft, a
// killed writer leaves a part of the file itself, so its format must show a cut.
[[nodiscard]] bool export_file(const Path& path, ByteSpan content);
// Waits for a `create_file` under way, or finishes one that was killed after it had taken the name.
void remove_linked_draft(const Path& path);

// A short text that is kept in the name of an empty file, PATH-TEXT. Once there is one, another of
// the same length takes no room, so a full disk allows it, even one that copies on write.
std::optional<std::string> read_label(const Path& path);
void write_label(const Path& path, const std::string& text);

}  // namespace lh
