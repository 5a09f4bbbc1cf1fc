#include "windows/users.h"

#include <aclapi.h>
#include <fmt/core.h>
#include <sddl.h>

#include "base/error.h"
#include "crypto/hash.h"
#include "system/this_process.h"

namespace lh {
namespace {

constexpr UserId kOwnUser = 1;

struct Sid {
  PSID get() const { return const_cast<std::uint8_t*>(bytes.data()); }
  alignas(DWORD) ByteArray<SECURITY_MAX_SID_SIZE> bytes{};
};

std::optional<Sid> sid_of(HANDLE process) {
  HANDLE opened = nullptr;
  if (OpenProcessToken(process, TOKEN_QUERY, &opened) == 0) return std::nullopt;
  const Handle token(opened);
  struct {
    TOKEN_USER user;
    Sid room;
  } found{};
  DWORD size = 0;
  Sid sid;
  if (GetTokenInformation(opened, TokenUser, &found, sizeof found, &size) == 0 ||
      CopySid(sid.bytes.size(), sid.get(), found.user.User.Sid) == 0)
    return std::nullopt;
  return sid;
}

[[noreturn]] void fail() { throw Error("cannot tell who the user is: " + last_error().message()); }

PSID own_sid() {
  static const Sid kSid = [] {
    const auto sid = sid_of(GetCurrentProcess());
    if (!sid) fail();
    return *sid;
  }();
  return kSid.get();
}

}  // namespace

UserId own_user() { return kOwnUser; }

UserId id_of(PSID user) {
  if (EqualSid(user, own_sid()) != 0) return kOwnUser;
  const ByteSpan bytes(static_cast<const std::uint8_t*>(user), GetLengthSid(user));
  return (load<UserId>(hash("windows user", {bytes}).bytes) >> 1) | 2;
}

std::optional<UserId> user_of_process(HANDLE process) {
  const auto sid = sid_of(process);
  return sid ? std::optional(id_of(sid->get())) : std::nullopt;
}

std::optional<UserId> user_named(const std::string& name) {
  Sid sid;
  std::array<wchar_t, MAX_PATH> domain{};
  DWORD size = sid.bytes.size();
  DWORD domain_size = domain.size();
  SID_NAME_USE kind = SidTypeUnknown;
  const bool found = LookupAccountNameW(nullptr, wide(name).c_str(), sid.get(), &size,
                                        domain.data(), &domain_size, &kind) != 0;
  return found && kind == SidTypeUser ? std::optional(id_of(sid.get())) : std::nullopt;
}

SECURITY_ATTRIBUTES* owner_only() {
  static SECURITY_ATTRIBUTES attributes = [] {
    char* text = nullptr;
    if (ConvertSidToStringSidA(own_sid(), &text) == 0) fail();
    const std::string rules = fmt::format("O:{0}D:P(A;OICI;FA;;;{0})", Local<char>(text).get());
    SECURITY_ATTRIBUTES made{.nLength = sizeof made};
    if (ConvertStringSecurityDescriptorToSecurityDescriptorA(
            rules.c_str(), SDDL_REVISION_1, &made.lpSecurityDescriptor, nullptr) == 0)
      fail();
    return made;
  }();
  return &attributes;
}

bool is_own(HANDLE object) {
  PSID owner = nullptr;
  PSECURITY_DESCRIPTOR whole = nullptr;
  if (GetSecurityInfo(object, SE_KERNEL_OBJECT, OWNER_SECURITY_INFORMATION, &owner, nullptr,
                      nullptr, nullptr, &whole) != ERROR_SUCCESS)
    return false;
  const Local<void> held(whole);
  return owner != nullptr && id_of(owner) == kOwnUser;
}

bool admits_others(HANDLE object) {
  PACL rules = nullptr;
  PSECURITY_DESCRIPTOR whole = nullptr;
  if (GetSecurityInfo(object, SE_KERNEL_OBJECT, DACL_SECURITY_INFORMATION, nullptr, nullptr, &rules,
                      nullptr, &whole) != ERROR_SUCCESS)
    return true;
  const Local<void> held(whole);
  // As on FAT.
  if (rules == nullptr) return true;
  void* entry = nullptr;
  for (DWORD place = 0; place < rules->AceCount && GetAce(rules, place, &entry) != 0; ++place) {
    auto& rule = *static_cast<ACCESS_ALLOWED_ACE*>(entry);
    PSID whom = &rule.SidStart;
    if (rule.Header.AceType == ACCESS_ALLOWED_ACE_TYPE && id_of(whom) != kOwnUser &&
        IsWellKnownSid(whom, WinLocalSystemSid) == 0 &&
        IsWellKnownSid(whom, WinBuiltinAdministratorsSid) == 0)
      return true;
  }
  return false;
}

}  // namespace lh
