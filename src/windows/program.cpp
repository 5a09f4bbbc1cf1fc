#include "windows/program.h"

#include <map>

#include "base/error.h"
#include "system/this_process.h"
#include "system/wait_until.h"

namespace lh {
namespace {

constexpr DWORD kLongestPath = 32768;
constexpr Duration kTimeToGo = 3s;

void require(bool done) {
  if (!done) throw Error("cannot be run: " + last_error().message());
}

// As CommandLineToArgvW reads it: backslashes are special only before a quotation mark.
std::string in_quotes(const std::string& word) {
  std::string made = "\"";
  std::size_t backslashes = 0;
  for (const char letter : word) {
    if (letter == '"') made.append(backslashes + 1, '\\');
    backslashes = letter == '\\' ? backslashes + 1 : 0;
    made += letter;
  }
  return made.append(backslashes, '\\') + '"';
}

// Names are in any case, and Windows wants them in order.
std::wstring block_of(const std::vector<std::string>& environment) {
  std::map<std::wstring, std::wstring> by_name;
  for (const std::string& entry : environment) {
    std::wstring name = wide(entry.substr(0, entry.find('=', 1)));
    std::ranges::transform(name, name.begin(), towupper);
    by_name[name] = wide(entry);
  }
  std::wstring block;
  for (const auto& [name, entry] : by_name) block += entry + L'\0';
  return block + L'\0';
}

Handle inheritable(HANDLE given) {
  const Handle nothing =
      owned(CreateFileW(L"NUL", GENERIC_READ | GENERIC_WRITE, FILE_SHARE_READ | FILE_SHARE_WRITE,
                        nullptr, OPEN_EXISTING, 0, nullptr));
  HANDLE copy = nullptr;
  require(DuplicateHandle(GetCurrentProcess(), given != nullptr ? given : nothing.get(),
                          GetCurrentProcess(), &copy, 0, TRUE, DUPLICATE_SAME_ACCESS));
  return Handle(copy);
}

Handle make_job() {
  Handle job(CreateJobObjectW(nullptr, nullptr));
  JOBOBJECT_EXTENDED_LIMIT_INFORMATION limits{};
  limits.BasicLimitInformation.LimitFlags = JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE;
  require(job && SetInformationJobObject(job.get(), JobObjectExtendedLimitInformation, &limits,
                                         sizeof limits));
  return job;
}

bool has_processes(HANDLE job) {
  JOBOBJECT_BASIC_ACCOUNTING_INFORMATION counts{};
  QueryInformationJobObject(job, JobObjectBasicAccountingInformation, &counts, sizeof counts,
                            nullptr);
  return counts.ActiveProcesses > 0;
}

}  // namespace

Path own_executable() {
  std::wstring name(kLongestPath, 0);
  name.resize(GetModuleFileNameW(nullptr, name.data(), kLongestPath));
  return name;
}

std::optional<Path> find_program(const std::string& name) {
  const std::wstring folders = own_executable().parent_path().native() + L';' +
                               wide(environment_variable("PATH").value_or(""));
  std::wstring found(kLongestPath, 0);
  found.resize(SearchPathW(folders.c_str(), wide(name).c_str(), L".exe", kLongestPath, found.data(),
                           nullptr));
  return found.empty() ? std::nullopt : std::optional<Path>(found);
}

Program::Program(const Options& options) : job_(options.is_detached ? nullptr : make_job()) {
  std::string line;
  for (const std::string& word : options.command)
    line += (line.empty() ? "" : " ") + in_quotes(word);
  const std::array streams{inheritable(options.input), inheritable(options.output),
                           inheritable(options.errors)};
  std::array handles{streams[0].get(), streams[1].get(), streams[2].get()};

  SIZE_T size = 0;
  InitializeProcThreadAttributeList(nullptr, 1, 0, &size);
  Bytes room(size);
  STARTUPINFOEXW start{
      .StartupInfo = {.cb = sizeof start,
                      .dwFlags = STARTF_USESTDHANDLES,
                      .hStdInput = handles[0],
                      .hStdOutput = handles[1],
                      .hStdError = handles[2]},
      .lpAttributeList = reinterpret_cast<PPROC_THREAD_ATTRIBUTE_LIST>(room.data())};
  require(InitializeProcThreadAttributeList(start.lpAttributeList, 1, 0, &size));
  const std::unique_ptr<_PROC_THREAD_ATTRIBUTE_LIST, decltype(&DeleteProcThreadAttributeList)> list(
      start.lpAttributeList, DeleteProcThreadAttributeList);
  require(UpdateProcThreadAttribute(list.get(), 0, PROC_THREAD_ATTRIBUTE_HANDLE_LIST,
                                    static_cast<void*>(handles.data()), sizeof handles, nullptr,
                                    nullptr));

  // With a hidden console of its own, Ctrl-C in ours does not reach it.
  constexpr DWORD kFlags = CREATE_SUSPENDED | CREATE_NO_WINDOW | CREATE_UNICODE_ENVIRONMENT |
                           EXTENDED_STARTUPINFO_PRESENT;
  PROCESS_INFORMATION made{};
  require(CreateProcessW(wide(options.command.front()).c_str(), wide(line).data(), nullptr, nullptr,
                         TRUE, kFlags, block_of(options.environment).data(), nullptr,
                         &start.StartupInfo, &made));
  process_.reset(made.hProcess);
  const Handle thread(made.hThread);
  if (job_ && AssignProcessToJobObject(job_.get(), process_.get()) == 0) {
    const std::error_code cause = last_error();
    TerminateProcess(process_.get(), 1);
    throw Error("cannot be run: " + cause.message());
  }
  ResumeThread(thread.get());
}

Program::~Program() {
  if (!job_) return;
  TerminateJobObject(job_.get(), 1);
  wait_until(kTimeToGo, [this] { return !has_processes(job_.get()); });
}

std::optional<DWORD> Program::exit_status(Duration wait) const {
  DWORD status = 0;
  if (WaitForSingleObject(process_.get(), wait / 1ms) != WAIT_OBJECT_0) return std::nullopt;
  GetExitCodeProcess(process_.get(), &status);
  return status;
}

}  // namespace lh
