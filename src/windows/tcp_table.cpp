#include "windows/tcp_table.h"

#include "windows/users.h"
#include "windows/winsock.h"
// These need the types of Winsock.
#include <iphlpapi.h>

#include <cstring>

namespace lh {
namespace {

struct Row {
  Endpoint local;
  Endpoint remote;
  DWORD state = 0;
  DWORD process = 0;
  // As a FILETIME. Wine gives 0.
  std::int64_t made = 0;
};

Endpoint endpoint_of(DWORD ip, DWORD port) {
  WinsockAddress raw;
  raw.v4 = {.sin_family = AF_INET, .sin_port = static_cast<u_short>(port)};
  raw.v4.sin_addr.s_addr = ip;
  return raw.endpoint();
}

Endpoint endpoint_of(const UCHAR* ip, DWORD port) {
  Endpoint made{.port = ntohs(static_cast<u_short>(port))};
  std::memcpy(made.ip.data(), ip, made.ip.size());
  return made;
}

Row row_of(const MIB_TCPROW_OWNER_MODULE& row) {
  return {endpoint_of(row.dwLocalAddr, row.dwLocalPort),
          endpoint_of(row.dwRemoteAddr, row.dwRemotePort), row.dwState, row.dwOwningPid,
          row.liCreateTimestamp.QuadPart};
}

Row row_of(const MIB_TCP6ROW_OWNER_MODULE& row) {
  return {endpoint_of(row.ucLocalAddr, row.dwLocalPort),
          endpoint_of(row.ucRemoteAddr, row.dwRemotePort), row.dwState, row.dwOwningPid,
          row.liCreateTimestamp.QuadPart};
}

template <class Table>
void add_rows(std::vector<Row>& rows, int family, TCP_TABLE_CLASS which) {
  std::vector<std::uint64_t> room(1 << 13);
  DWORD size = room.size() * sizeof room[0];
  DWORD code = 0;
  while ((code = GetExtendedTcpTable(room.data(), &size, FALSE, family, which, 0)) ==
         ERROR_INSUFFICIENT_BUFFER) {
    size *= 2;
    room.resize(size / sizeof room[0] + 1);
  }
  if (code != NO_ERROR) return;
  const auto* table = reinterpret_cast<const Table*>(room.data());
  for (const auto& row : std::span(&table->table[0], table->dwNumEntries))
    rows.push_back(row_of(row));
}

// A socket for both versions is in IPv6's table, even when it speaks IPv4.
std::optional<Row> find_row(TCP_TABLE_CLASS which, const std::function<bool(const Row&)>& wanted) {
  std::vector<Row> rows;
  add_rows<MIB_TCPTABLE_OWNER_MODULE>(rows, AF_INET, which);
  if (std::ranges::none_of(rows, wanted))
    add_rows<MIB_TCP6TABLE_OWNER_MODULE>(rows, AF_INET6, which);
  const auto found = std::ranges::find_if(rows, wanted);
  return found != rows.end() ? std::optional(*found) : std::nullopt;
}

// A socket can outlast the process that made it, whose id may then go to another user's.
bool began_after(HANDLE process, std::int64_t time) {
  std::array<FILETIME, 4> times{};
  return GetProcessTimes(process, &times[0], &times[1], &times[2], &times[3]) == 0 ||
         (time != 0 && std::bit_cast<std::int64_t>(times[0]) > time);
}

}  // namespace

std::optional<UserId> user_at(const Endpoint& local, const Endpoint& remote) {
  const auto row = find_row(TCP_TABLE_OWNER_MODULE_CONNECTIONS, [&](const Row& each) {
    return each.local == local && each.remote == remote;
  });
  if (!row || row->process == 0) return std::nullopt;
  const Handle process(OpenProcess(PROCESS_QUERY_LIMITED_INFORMATION, FALSE, row->process));
  if (!process || began_after(process.get(), row->made)) return std::nullopt;
  return user_of_process(process.get());
}

bool is_listening(const Endpoint& address) {
  return find_row(TCP_TABLE_OWNER_MODULE_LISTENER,
                  [&](const Row& each) {
                    return each.state == MIB_TCP_STATE_LISTEN && each.local == address;
                  })
      .has_value();
}

}  // namespace lh
