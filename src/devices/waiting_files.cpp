#include "devices/waiting_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/codec.h"
#include "formats/characters.h"
#include "runtime/log.h"
#include "runtime/whole_file.h"

namespace freezeframe::devices {
namespace {

constexpr std::string_view extension = ".waiting";

// A file is a series of these, each after its size and its checksum.
struct Entry {
  std::uint32_t route = 0;
  std::optional<PmuFacts> pmu;  // In a route's first entry.
  Bytes records;
};

void append_entry(Bytes& to, const Entry& entry) {
  const Bytes body = serialize(entry);
  codec::Writer writer(to);
  writer.put(checksum(body));
  writer.put(body);
}

// Ends at the first entry that is torn or damaged, and gives the number of bytes from there on.
std::size_t read_entries(ByteSpan file, std::map<std::uint32_t, Entry>& routes) {
  for (codec::Reader reader(file); !reader.at_end();) {
    const std::size_t left = reader.left();
    const auto sum = reader.next<std::uint64_t>();
    const ByteSpan body = reader.take(reader.next<std::uint32_t>());
    if (!reader.ok() || checksum(body) != sum) return left;
    Result<Entry> entry = deserialize<Entry>(body);
    if (!entry) return left;
    Entry& route = routes[entry->route];
    if (entry->pmu) route.pmu = std::move(entry->pmu);
    if (!route.pmu) return left;
    const std::size_t stride = Reading::stored_size + size_of(layout_of(route.pmu->spec.channels));
    if (entry->records.size() % stride != 0) return left;
    route.records.insert(route.records.end(), entry->records.begin(), entry->records.end());
  }
  return 0;
}

std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

WaitingFiles::WaitingFiles(const std::vector<std::filesystem::path>& folders, Feed& feed)
    : folder_(folders.back()), feed_(feed) {
  std::map<std::filesystem::path, std::filesystem::path> by_name;  // Oldest first.
  for (const std::filesystem::path& folder : folders) {
    for (const std::filesystem::path& path : files_in(folder)) by_name[path.filename()] = path;
  }
  for (const auto& [name, path] : by_name) take_up(path);
}

std::vector<std::filesystem::path> WaitingFiles::unused_folders(
    const std::filesystem::path& spool) {
  const auto is_unused = [](const std::filesystem::path& path) {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    return file && ::flock(file.get(), LOCK_SH | LOCK_NB) == 0;
  };
  std::vector<std::filesystem::path> folders;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(spool, error)) {
    if (std::ranges::any_of(files_in(entry), is_unused)) folders.push_back(entry);
  }
  return folders;
}

void WaitingFiles::take_up(const std::filesystem::path& path) {
  Descriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // One that is locked is that of a gateway that still runs.
  if (descriptor && ::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) return;
  const Result<std::string> text = read_whole_file(path);
  if (!text) return log_event(Level::error, "spool_failed", {{"why", text.error().message}});
  std::map<std::uint32_t, Entry> routes;
  if (const std::size_t unread = read_entries(formats::as_bytes(*text), routes); unread > 0) {
    log_event(
        Level::warning, "waiting_records_lost",
        {{"file", path}, {"why", fmt::format("its last {} bytes are torn or damaged", unread)}});
  }
  feed_.visit([&](Feed::State& state) {
    for (auto& [number, entry] : routes) {
      if (!entry.pmu) continue;
      state.router.add_route(std::move(*entry.pmu), state.inherited, std::move(entry.records))
          ->current = false;
    }
  });
  inherited_.push_back({path, std::move(descriptor)});
}

Result<> WaitingFiles::store(Duration waited) {
  // What a failed write left comes first, so that memory does not grow while the disk is full.
  TRY(write());
  const Instant arrived_by = waited > 0s ? feed_.now() - waited : end_of_time;
  std::vector<std::pair<RoutePtr, Bytes>> due;
  feed_.visit([&](Feed::State& state) {
    if (state.router.queued_bytes() == 0) return;
    for (const RoutePtr& route : state.router.routes()) {
      const std::size_t from = std::max(route->first, route->stored);
      if (from == route->queue.size() || route->front().arrival > arrived_by) continue;
      due.emplace_back(route,
                       Bytes(&route->queue[from], route->queue.data() + route->queue.size()));
      route->stored = route->queue.size();
    }
  });
  for (auto& [route, records] : due) {
    const auto [known, is_new] = numbers_.try_emplace(route, numbers_.size());
    append_entry(unwritten_, {known->second, is_new ? std::optional(route->pmu) : std::nullopt,
                              std::move(records)});
  }
  return write();
}

Result<> WaitingFiles::write() {
  if (unwritten_.empty()) return {};
  if (!own_.descriptor) {
    TRY(make_folders(folder_));
    own_.path = folder_ /
                fmt::format("{}-{}{}", wall_now().time_since_epoch().count(), getpid(), extension);
    // It is locked before it has its name, lest a gateway that is starting take it up.
    const std::string draft = own_.path.string() + ".new";
    Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file || ::flock(file.get(), LOCK_EX) != 0 ||
        ::rename(draft.c_str(), own_.path.c_str()) != 0)
      return fail_errno("create", own_.path.string());
    own_.descriptor = std::move(file);
    TRY(sync_names_in(folder_));
  }
  while (!unwritten_.empty()) {
    const ssize_t written = ::write(own_.descriptor.get(), unwritten_.data(), unwritten_.size());
    if (written < 0) return fail_errno("write", own_.path.string());
    unwritten_.erase(unwritten_.begin(), unwritten_.begin() + written);
  }
  if (::fdatasync(own_.descriptor.get()) != 0) return fail_errno("sync", own_.path.string());
  return {};
}

bool WaitingFiles::spent() {
  if (inherited_.empty() && numbers_.empty()) return false;
  return feed_.visit([](Feed::State& state) {
    return std::ranges::all_of(state.router.routes(),
                               [](const RoutePtr& route) { return route->stored <= route->first; });
  });
}

void WaitingFiles::remove() {
  inherited_.push_back(std::exchange(own_, {}));
  for (const File& file : std::exchange(inherited_, {})) {
    if (file.descriptor) ::unlink(file.path.c_str());
  }
  numbers_.clear();
  unwritten_.clear();
}

}  // namespace freezeframe::devices
