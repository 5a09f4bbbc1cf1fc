// The Windows programs that tests/e2e/windows needs beside lanternhouse.exe.
//   stand_in get PORT URL                       asks the HTTP proxy at that port
//   stand_in dial NETWORK STATE ADDRESS [KEY]   reads port 80 to its end, through the DLL
//   stand_in transport LINE...                  says those lines, and runs until its input ends
//   stand_in end-session                        tells `browse` that its user is signing out
// Named firefox.exe or chrome.exe, it notes its flags and its first page in the file $NOTE.
#include <fcntl.h>
#include <io.h>
#include <ws2tcpip.h>

#include <array>
#include <cstdio>
#include <string>
#include <tuple>
#include <vector>

#include "capi/lanternhouse.h"

namespace {

using Words = std::vector<std::string>;

std::string narrow(const wchar_t* text) {
  std::array<char, 8192> made{};
  WideCharToMultiByte(CP_UTF8, 0, text, -1, made.data(), made.size(), nullptr, nullptr);
  return made.data();
}

void put(std::string_view text, FILE* file = stdout) {
  std::ignore = std::fwrite(text.data(), 1, text.size(), file);
  std::ignore = std::fflush(file);
}

std::string get_once(int port, const std::string& url) {
  const std::string request = "GET " + url + " HTTP/1.0\r\n\r\n";
  const SOCKET proxy = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  std::string answer;
  if (connect(proxy, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) {
    send(proxy, request.data(), static_cast<int>(request.size()), 0);
    std::array<char, 4096> block{};
    for (int size = 0; (size = recv(proxy, block.data(), block.size(), 0)) > 0;)
      answer.append(block.data(), size);
  }
  closesocket(proxy);
  return answer;
}

// Wine knows who holds a socket only once they have sent on it, which under load may be too late.
std::string get(int port, const std::string& url) {
  WSADATA facts;
  WSAStartup(MAKEWORD(2, 2), &facts);
  std::string answer;
  for (int tries = 0; tries < 20 && answer.find(" 200 ") == std::string::npos; ++tries)
    answer = get_once(port, url);
  return answer;
}

int dial(const Words& words) {
  const lh_node_options options{.state = words[3].c_str(), .network = words[2].c_str()};
  const lh_dial_options how{.secret_key = words.size() > 5 ? words[5].c_str() : nullptr};
  lh_node* node = nullptr;
  lh_stream* stream = nullptr;
  lh_listener* listener = nullptr;
  if (lh_node_open(&options, &node) != LH_OK ||
      lh_listen(node, 80, nullptr, &listener) != LH_MISUSE ||
      lh_dial(node, words[4].c_str(), 80, &how, &stream) != LH_OK) {
    put(lh_last_error(), stderr);
    return 2;
  }
  std::array<char, 65536> block{};
  WSAPOLLFD bell{.fd = static_cast<SOCKET>(lh_node_descriptor(node)), .events = POLLRDNORM};
  for (lh_event event{};;) {
    const ptrdiff_t size = lh_read(stream, block.data(), block.size(), 0);
    if (size > 0) {
      put({block.data(), static_cast<std::size_t>(size)});
    } else if (size != LH_AGAIN) {
      put(lh_error_name(static_cast<int>(size)), stderr);
      lh_close(stream);
      lh_node_close(node);
      return size == 0 ? 0 : 1;
    } else if (WSAPoll(&bell, 1, -1) == 1) {
      lh_node_event(node, 0, &event);
    }
  }
}

int transport(const Words& words) {
  if (_wgetenv(L"TOR_PT_STATE_LOCATION") == nullptr) return 1;
  for (std::size_t at = 2; at < words.size(); ++at) {
    std::string line = words[at];
    for (char& letter : line) letter = letter == '+' ? ' ' : letter;
    put(line + "\r\n");
  }
  while (std::getchar() != EOF) {
  }
  return 0;
}

int browse(const Words& words) {
  std::string settings;
  if (const wchar_t* folder = _wgetenv(L"TEMP")) {
    if (FILE* file = _wfopen((std::wstring(folder) + L"/profile/user.js").c_str(), L"rb")) {
      for (int letter = 0; (letter = std::fgetc(file)) != EOF;)
        settings += static_cast<char>(letter);
      std::ignore = std::fclose(file);
    }
  }
  for (const std::string& word : words) settings += word + "\n";
  for (const std::string_view mark : {"proxy.http_port\", ", "--proxy-server=http://127.0.0.1:"}) {
    if (const std::size_t at = settings.find(mark); at != std::string::npos)
      settings += get(std::stoi(settings.substr(at + mark.size())), words.back());
  }
  FILE* note = _wfopen(_wgetenv(L"NOTE"), L"wb");
  if (note == nullptr) return 1;
  put(settings, note);
  return std::fclose(note);
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape)
int wmain(int argc, wchar_t** argv) {
  _setmode(1, O_BINARY);
  Words words(argc);
  for (int at = 0; at < argc; ++at) words[at] = narrow(argv[at]);
  if (words.at(1) == "dial") return dial(words);
  if (words.at(1) == "transport") return transport(words);
  if (words.at(1) == "end-session")
    return static_cast<int>(
        SendMessageW(FindWindowW(L"Lanternhouse", nullptr), WM_ENDSESSION, 1, 0));
  if (words.at(1) != "get") return browse(words);
  put(get(std::stoi(words.at(2)), words.at(3)));
  return 0;
}
