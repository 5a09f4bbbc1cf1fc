#pragma once

#include "sandbox/enclosure.h"

// What makes an Enclosure look like a machine whose only network is Lanternhouse.
namespace lh {

// A redirected connection must carry a packet this often, or the kernel may forget where it leads.
inline constexpr std::chrono::seconds kRedirectionRefresh = 8h;

// Where a published port's visitors seem to come from. It is not loopback, nor an interface's.
inline constexpr std::string_view kVisitorsNetwork = "100.64.0.0/10";
// The address there that ends in the same 22 bits.
Endpoint visitor_address(std::uint32_t number);
// The same network in its 6to4 form, for a server that has only IPv6. Servers trust ::1 and often
// fc00::/7, and count a whole /64 as one caller.
inline constexpr std::string_view kVisitorsIpv6Network = "2002:6440::/26";
// A visitor's address there. Only a socket with IP_FREEBIND can bind it.
Endpoint as_6to4(const Endpoint& visitor);

// Sends every DNS question to `name_port` of its loopback, and every connection to one of an
// AddressBook's addresses to `stream_port`. There is no other route. Throws Error.
void lay_routes(const Enclosure& enclosure, std::uint16_t name_port, std::uint16_t stream_port);

// Who made a connection that came to `stream_port`, even if they have closed it since.
UserId user_inside(const Socket& redirected);

// For a child that is inside: takes the machine's name and address out of its environment.
void forget_machine();
// For a child that is inside: gives up what would let root undo its routes and mounts, and becomes
// `user` if given.
void drop_privileges(const std::optional<std::string>& user);

}  // namespace lh
