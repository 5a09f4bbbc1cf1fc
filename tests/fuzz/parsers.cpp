// Padded and stored values, extensions, fragments, addresses, names, and the files that operators
// write.
#include <fstream>

#include "authority/agreement.h"
#include "config/setting.h"
#include "crypto/key_file.h"
#include "directory/descriptor.h"
#include "fuzz.h"
#include "guard/pins_file.h"
#include "launcher/pasted_url.h"
#include "names/name_list.h"
#include "roster/network_clock.h"
#include "wire/fork.h"
#include "wire/fragments.h"
#include "wire/late_marks.h"
#include "wire/revocations.h"
#include "wire/seen_at.h"
#include "wire/session.h"
#include "wire/stored.h"

namespace lh::fuzz {
namespace {

template <class... Types>
struct Codecs {
  static void run(Input input) {
    const std::size_t chosen = input.byte() % sizeof...(Types);
    std::size_t at = 0;
    ((at++ == chosen ? round_trip<Types>(input.rest()) : void()), ...);
  }
  template <class Type>
  static void round_trip(ByteSpan bytes) {
    const auto value = wire::decode<Type>(bytes);
    require(!value || wire::encode(*value) == copy_of(bytes), "a value has one encoding");
    const auto padded = wire::decode_padded<Type>(bytes);
    require(!padded || wire::encode_padded(*padded, bytes.size()) == copy_of(bytes),
            "a padded value has one encoding");
  }
  static std::vector<Script> seeds() {
    std::uint8_t at = 0;
    return {Script().bytes({at++}).raw(wire::encode(Types{})).raw(Bytes(200))...};
  }
};

using Values = Codecs<wire::ForkRequest, wire::Hello, wire::Greeting, wire::Refusal, wire::Knock,
                      wire::KnockAnswer, DescriptorContents, Delegation, Pins, VoteRecord,
                      NetworkClock::Memory, wire::RunningLate, wire::LateMarkChanges, wire::SeenAt,
                      wire::ReplacedRun, wire::OtherHosts>;

void fragments(Input input) {
  const std::size_t size = wire::kFragmentHeader + 1 + input.byte() % 16;
  wire::Assembler assembler;
  Bytes pieces;
  for (ByteSpan rest = input.rest(); rest.size() >= size; rest = rest.subspan(size)) {
    append(pieces, rest.first(size));
    const auto result = assembler.add(rest.first(size), 100);
    if (result == wire::Assembler::Result::kInvalid) return;
    if (result == wire::Assembler::Result::kPartial) continue;
    const Bytes message = assembler.take();
    Bytes again;
    ByteSpan left = message;
    do {
      again.resize(again.size() + size);
      wire::write_fragment(left, MutableBytes(again).last(size));
    } while (!left.empty());
    require(message.size() <= 100 && again == std::exchange(pieces, {}), "one way to cut it up");
  }
}

void addresses(Input input) {
  const std::string_view text = text_of(input.rest());
  const auto parsed = parse_address(text);
  if (const auto* key = std::get_if<ServiceKey>(&parsed)) {
    require(lower_case(text).find(format_address(*key)) != std::string::npos, "one spelling");
  }
  require(!parse_name(text) || std::holds_alternative<AddressError>(parsed),
          "no name is an address");
  if (const auto endpoint = Endpoint::parse(text)) {
    require(Endpoint::parse(endpoint->to_string()) == endpoint, "an endpoint reads back");
  }
  (void)parse_key<NodeId>(text);
}

// The input is tried as a file, and then signed as a list's body, as a hostile publisher would.
void name_lists(Input input) {
  static const IdentityKey kPublisher(fixed_secret(1));
  const ByteSpan body = input.rest();
  require(std::holds_alternative<ListError>(open_list(kPublisher.public_key(), body)),
          "an unsigned list is refused");
  Script file = Script().raw(bytes_of("lanternhouse name list 1\n"));
  file.raw(kPublisher.sign("name list 1", body).bytes).raw(body);
  const auto opened = open_list(kPublisher.public_key(), file.written);
  const auto* list = std::get_if<NameList>(&opened);
  if (list == nullptr) {
    return require(std::get<ListError>(opened) != ListError::kForged, "the parser is reached");
  }
  require(wire::encode(*list) == copy_of(body), "a list has one encoding");
  for (const auto& [name, service] : list->entries) {
    require(parse_name(name + ".lantern") == NameParts{name}, "a list holds only names");
    require(list->find(name) == service, "a name has one address");
  }
}

// A file may be refused, but only with one of our errors.
template <class Read>
void refuses_cleanly(Read read) {
  try {
    read();
  } catch (const UsageError&) {
  } catch (const Error&) {
  }
}

void files(Input input) {
  const Path path = scratch() / "file";
  const std::uint8_t kind = input.byte() % 5;
  std::ofstream(path) << text_of(input.rest());
  refuses_cleanly([&] {
    if (kind == 0) load_key(path, "relay");
    if (kind == 1) restore_pins(path, {});
    if (kind == 2) load_card(path);
    if (kind == 3) read_config(path);
    if (kind != 4) return;
    const NetworkFile network = NetworkFile::load(path);
    require(NetworkFile::parse(network.to_toml(), "").id() == network.id(), "a network reads back");
  });
}

// Not `endpoint`, which would hand the fuzzer's names to the resolver.
void settings(Input input) {
  const Setting setting = Setting{}.part(text_of(input.rest()));
  refuses_cleanly([&] { require(setting.duration() >= 0s, "no duration is negative"); });
  refuses_cleanly([&] { setting.number(1, 1000); });
  refuses_cleanly([&] { setting.size(); });
  refuses_cleanly([&] { setting.rate(); });
  refuses_cleanly([&] {
    const std::string url = launcher::read_pasted_url(setting.text()).text;
    const std::size_t host = url.find("//") + 2;
    const std::string name = url.substr(host, url.find_first_of(":/?#\\@", host) - host);
    require(name.ends_with(".lantern"), "a pasted URL leads nowhere else");
  });
}

Script text(std::string_view value) { return Script().raw(bytes_of(value)); }

std::vector<Script> file_seeds() {
  const AuthorityCard card{NodeKey(fixed_secret(1)).public_key(), {*Endpoint::parse("[::1]:9")}};
  (void)create_key(scratch() / "key", "relay", fixed_secret(1));
  return {Script().bytes({0}).raw(read_file(scratch() / "key").value()),
          Script().bytes({1}).raw(wire::frame_stored(Pins::kFormat, wire::encode(Pins{}))),
          text("\2" + format_card(card)),
          text("\3a = 1\nb = [true, 'c']\n[[service]]\nports = { 80 = \"unix:/s\" }\n"),
          text("\4" + NetworkFile::create({card}, test_parameters(12)).to_toml())};
}

std::vector<Script> address_seeds() {
  return {text("www." + format_address(IdentityKey(fixed_secret(1)).public_key())),
          text("tips.my-paper.lantern"), text("192.0.2.1:80"), text("[2001:db8::1]:80")};
}

std::vector<Script> name_list_seeds() {
  const NameList list{7, {{"ssh", {}}, {"tips", {}}}};
  return {Script().raw(wire::encode(list)),
          Script().raw(sign_list(IdentityKey(fixed_secret(2)), list))};
}

}  // namespace

std::vector<Part> parser_parts() {
  return {message_part(),
          extension_part(),
          {Values::run, Values::seeds},
          {fragments,
           [] {
             return std::vector{Script().bytes({0, 0x80, 1, 7, 0, 1, 8})};
           }},
          {addresses, address_seeds},
          {name_lists, name_list_seeds},
          {files, file_seeds},
          {settings, [] {
             return std::vector{text("1.5 GiB"), text("90s"), text("80Mbit/s"),
                                text("<http://a.lantern:8/>")};
           }}};
}

}  // namespace lh::fuzz
