#include "devices/waiting_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/codec.h"
#include "devices/timing.h"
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
  std::optional<Now> written;  // By the clock that timed their arrivals.
};

// That clock may have been wrong, and set right since. Nothing can be told of one before the
// machine's restart.
void retime_arrivals(Entry& entry, std::size_t stride, Now now) {
  if (!entry.written || entry.written->steady > now.steady) return;
  const Duration step = (now.wall - entry.written->wall) - (now.steady - entry.written->steady);
  for (std::size_t at = sizeof(SensorTime); at < entry.records.size(); at += stride)
    store(&entry.records[at], load<Instant>(&entry.records[at]) + step);
}

void append_entry(Bytes& to, const Entry& entry) {
  const Bytes body = serialize(entry);
  codec::Writer writer(to);
  writer.put(checksum(body));
  writer.put(body);
}

// Ends at the first entry that is torn or damaged, and gives the number of bytes from there on.
std::size_t read_entries(ByteSpan file, Now now, std::map<std::uint32_t, Entry>& routes) {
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
    retime_arrivals(*entry, stride, now);
    route.records.insert(route.records.end(), entry->records.begin(), entry->records.end());
  }
  return 0;
}

gateway::Statement statement_of(Instant safe_through, Instant now) {
  return {safe_through - gateway::Spool::span_slack,
          gateway::machine_start_by({now, steady_now()})};
}

Instant earliest_arrival(const Route& route, std::size_t from) {
  return from < route.queue.size() ? load<Instant>(&route.queue[from + sizeof(SensorTime)])
                                   : end_of_time;
}

}  // namespace

WaitingFiles::WaitingFiles(const std::vector<std::filesystem::path>& folders, Feed& feed)
    : folder_(folders.back()),
      feed_(feed),
      stated_(statement_of(feed.now(), feed.now())),
      marker_(folders, stated_.safe_through),
      lost_from_(marker_.lost_from()) {
  std::ignore = marker_.state(stated_);  // Each `store` tries again, and tells.
  std::map<std::filesystem::path, std::filesystem::path> by_name;  // Oldest first.
  for (const std::filesystem::path& folder : folders) {
    for (const std::filesystem::path& path : RunFile::all_in(folder, extension))
      by_name[path.filename()] = path;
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
    if (std::ranges::any_of(RunFile::all_in(entry, extension), is_unused)) folders.push_back(entry);
  }
  return folders;
}

void WaitingFiles::take_up(const std::filesystem::path& path) {
  std::optional<RunFile> file = RunFile::take_up(path);
  if (!file) return;
  const Result<std::string> text = read_whole_file(path, SIZE_MAX);
  if (!text) return log_event(Level::error, "spool_failed", {{"why", text.error().message}});
  std::map<std::uint32_t, Entry> routes;
  if (const std::size_t unread =
          read_entries(formats::as_bytes(*text), feed_.both_clocks(), routes);
      unread > 0) {
    log_event(
        Level::warning, "waiting_records_lost",
        {{"file", path}, {"why", fmt::format("its last {} bytes are torn or damaged", unread)}});
    // Its first records may have waited long for it, as on a full disk.
    Instant from = file->made_at() - timing::handed_over_after;
    for (const auto& [number, entry] : routes) {
      if (!entry.records.empty())
        from = std::min(from, load<Instant>(&entry.records[sizeof(SensorTime)]));
    }
    lost_from_ = std::min(lost_from_.value_or(from), from);
  }
  feed_.visit([&](Feed::State& state) {
    for (auto& [number, entry] : routes) {
      if (!entry.pmu) continue;
      state.router.add_route(std::move(*entry.pmu), state.inherited, std::move(entry.records))
          ->current = false;
    }
  });
  inherited_.push_back(std::move(*file));
}

Result<> WaitingFiles::store(Duration waited) {
  const Result<> stored = store_due(waited);
  note_moment(stored.has_value());
  const Result<> stated = use_moments();
  return stored ? stated : stored;
}

Result<> WaitingFiles::store_due(Duration waited) {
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
    ++entries_;
    append_entry(unwritten_, {known->second, is_new ? std::optional(route->pmu) : std::nullopt,
                              std::move(records), feed_.both_clocks()});
  }
  return write();
}

Result<> WaitingFiles::write() {
  if (unwritten_.empty()) return {};
  if (!own_.descriptor) own_ = TRY(RunFile::create(folder_, extension));
  while (!unwritten_.empty()) {
    const ssize_t written = ::write(own_.descriptor.get(), unwritten_.data(), unwritten_.size());
    if (written < 0) return fail_errno("write", own_.path.string());
    unwritten_.erase(unwritten_.begin(), unwritten_.begin() + written);
  }
  if (::fdatasync(own_.descriptor.get()) == 0) return {};
  torn_ = true;
  return fail_errno("sync", own_.path.string());
}

void WaitingFiles::note_moment(bool stored) {
  const Instant now = feed_.now();
  feed_.visit([&](Feed::State& state) {
    Instant heard = state.read_through;
    for (const auto& device : state.devices) heard = std::min(heard, device->link.holds_from());
    bool spent = true;
    for (const RoutePtr& route : state.router.routes()) {
      heard = std::min(heard, earliest_arrival(*route, std::max(route->first, route->stored)));
      spent = spent && route->stored <= route->first;
    }
    const bool known = heard != beginning_of_time && (spent || (stored && !torn_));
    moments_.add(state.offered_at, {known ? statement_of(heard, now) : stated_,
                                    spent ? std::optional(entries_) : std::nullopt});
  });
}

Result<> WaitingFiles::use_moments() {
  const Uptime through = spool_safe_through_;
  if (through > long_ago) marker_.remove_inherited();
  if (const std::optional<Moment> moment = moments_.take_through(through)) {
    stated_ = moment->statement;
    if (moment->spent_after == entries_ && through > long_ago) remove();
  }
  return marker_.state(stated_);
}

void WaitingFiles::close() {
  const Uptime offered_at = feed_.visit([](Feed::State& state) { return state.offered_at; });
  if (offered_at <= spool_safe_through_.load()) marker_.remove();
}

void WaitingFiles::remove() {
  own_.remove();
  for (RunFile& file : std::exchange(inherited_, {})) file.remove();
  numbers_.clear();
  unwritten_.clear();
  torn_ = false;
}

}  // namespace freezeframe::devices
