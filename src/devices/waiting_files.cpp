#include "devices/waiting_files.h"

#include "base/codec.h"
#include "devices/sample_entries.h"
#include "devices/timing.h"
#include "gateway/clock/sensors_time.h"

namespace freezeframe::devices {
namespace {

constexpr std::string_view records_kind = "waiting";
constexpr std::string_view samples_kind = "samples";

// It is stored, so new fields go at the end.
struct Entry {
  std::uint32_t route = 0;
  std::optional<PmuFacts> pmu;  // In a route's first entry.
  Bytes records;
  std::optional<Now> written;
  ArrivalClock::Setting clock;  // That timed their arrivals.
  Bytes hearsay;                // One record, or none.
};

std::size_t stride_of(const PmuFacts& pmu) {
  return Reading::stored_size + size_of(layout_of(pmu.spec.channels));
}

Instant first_arrival_in(const Bytes& records) {
  return records.empty() ? end_of_time : load<Instant>(&records[sizeof(SensorTime)]);
}

// Gives when the first of its records arrived, unless it makes no sense.
std::optional<Instant> read_entry(ByteSpan bytes, const ArrivalClock& clock,
                                  std::map<std::uint32_t, Entry>& routes) {
  Result<Entry> entry = deserialize<Entry>(bytes);
  if (!entry) return std::nullopt;
  Entry& route = routes[entry->route];
  if (entry->pmu) route.pmu = std::move(entry->pmu);
  if (!route.pmu) return std::nullopt;
  const std::size_t stride = stride_of(*route.pmu);
  Bytes& records = entry->records;
  if (records.size() % stride != 0 || (!entry->hearsay.empty() && entry->hearsay.size() != stride))
    return std::nullopt;
  records.insert(records.begin(), entry->hearsay.begin(), entry->hearsay.end());
  const ArrivalClock earlier(entry->clock);
  const Instant as_written = earlier.retimed(first_arrival_in(records));
  for (std::size_t at = sizeof(SensorTime); at < records.size(); at += stride)
    store(&records[at], clock.take_over(load<Instant>(&records[at]), earlier));
  const auto rest = records.begin() + std::ssize(entry->hearsay);
  if (rest != records.begin()) route.hearsay.assign(records.begin(), rest);
  route.records.insert(route.records.end(), rest, records.end());
  return std::min(as_written, clock.retimed(first_arrival_in(records)));
}

// After a reboot, arrivals are only what their run's clock showed, and that may have been fast.
void correct_other_boots(std::map<std::uint32_t, Entry>& routes, const ArrivalClock& clock) {
  const auto for_each = [&](auto visit) {
    for (auto& [number, entry] : routes) {
      if (!entry.pmu) continue;
      const std::size_t stride = stride_of(*entry.pmu);
      for (std::size_t at = 0; at < entry.records.size(); at += stride) {
        const Reading reading = Reading::at(&entry.records[at]);
        if (ArrivalClock::is_of_another_boot(reading.arrival))
          visit(number, reading, &entry.records[at + sizeof(SensorTime)]);
      }
    }
  };
  gateway::SensorsTime sensors;
  for_each([&](std::uint32_t number, const Reading& reading, std::uint8_t*) {
    const Instant time = std::clamp(Instant{reading.time.time_since_epoch()}, {}, end_of_time);
    sensors.hear(number, time - clock.retimed(reading.arrival));
  });
  const Duration correction = sensors.correct(0s);
  for_each([&](std::uint32_t, const Reading& reading, std::uint8_t* arrival) {
    store(arrival, std::max(reading.arrival + correction, beginning_of_time + 1ns));
  });
}

gateway::Statement statement_of(Instant safe_through, Now now, bool clock_confirmed) {
  return {safe_through - gateway::Spool::span_slack,
          clock_confirmed ? beginning_of_time : gateway::machine_start_by(now)};
}

Instant earliest_arrival(const Route& route, std::size_t from) {
  return from < route.queue.size() ? load<Instant>(&route.queue[from + sizeof(SensorTime)])
                                   : end_of_time;
}

void add_routes(Feed::State& state, std::map<std::uint32_t, Entry> routes) {
  for (auto& [number, entry] : routes) {
    if (!entry.pmu) continue;
    const RoutePtr route =
        state.router.add_route(std::move(*entry.pmu), state.inherited, std::move(entry.records));
    route->current = false;
    if (entry.hearsay.empty()) continue;
    route->hearsay = {Reading::at(entry.hearsay.data()),
                      Bytes(entry.hearsay.begin() + Reading::stored_size, entry.hearsay.end()),
                      true};
  }
  state.router.put_ended_first();
}

bool is_unused(const std::filesystem::path& file) {
  const std::string name = file.filename();
  const std::string kind = name.substr(name.rfind('.') + 1);
  return (kind == records_kind || kind == samples_kind || kind == HeldFiles::kind) &&
         !is_in_use(file);
}

}  // namespace

WaitingFiles::WaitingFiles(std::shared_ptr<RunDisk> disk,
                           const std::vector<std::filesystem::path>& folders, Feed& feed,
                           RunTrace* trace)
    : disk_(std::move(disk)),
      feed_(feed),
      trace_(trace),
      stated_(statement_of(feed.now(), feed.both_clocks(), false)),
      marker_(*disk_, feed.both_clocks()),
      losses_(feed.clock().now()),
      held_(*disk_, folders.back(), feed),
      own_(*disk_, records_kind),
      samples_(*disk_, samples_kind) {
  HeldRemains read;
  std::vector<EntryFile> files = take_up_held(read);
  held_.resume(folders, read.take(), std::move(files));
  if (trace_ != nullptr) marker_.add_to_lost_span(trace_->unmarked_from());
  take_up_files();
  feed_.visit([this](Feed::State& state) { losses_.look(state); });
  std::ignore = state();  // Each `store` tries again, and tells.
}

std::optional<Instant> WaitingFiles::lost_from() {
  const std::lock_guard lock(marker_mutex_);
  return marker_.lost_from(real_now());
}

Instant WaitingFiles::take_newly_lost() {
  const std::lock_guard lock(marker_mutex_);
  if (span_given_at_ != never) return end_of_time;
  span_given_at_ = steady_now() + gateway::Spool::loss_max;
  return marker_.lost_from(real_now()).value_or(end_of_time);
}

void WaitingFiles::on_spool_safe(Uptime through, bool clock_confirmed) {
  spool_safe_through_ = through;
  if (clock_confirmed && clock_confirmed_at_.load() == never) clock_confirmed_at_ = steady_now();
}

std::vector<std::filesystem::path> WaitingFiles::unused_folders(
    const std::filesystem::path& spool) {
  std::vector<std::filesystem::path> folders;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(spool, error)) {
    const std::filesystem::directory_iterator files(entry, error);
    if (std::any_of(begin(files), end(files), is_unused)) folders.push_back(entry);
  }
  return folders;
}

// A run may outlive the start of the next. Its marker comes first, since that lists its files.
void WaitingFiles::take_up_ended_runs() {
  look_at_ = steady_now() + timing::look_for_ended_runs_every;
  if (feed_.is_closing()) return;
  const std::lock_guard lock(marker_mutex_);
  const Now now = real_now();
  const std::optional<Instant> before = marker_.lost_from(now);
  marker_.take_up_markers();
  take_up_files();
  HeldRemains read;
  inherit(take_up_held(read));
  left_frames_.merge(read.take());
  read_left_frames();
  if (marker_.lost_from(now) != before) span_given_at_ = never;
}

void WaitingFiles::take_up_files() {
  const ArrivalClock clock = feed_.clock();
  std::map<std::uint32_t, Entry> routes;
  const auto read_records = [&](ByteSpan entry) { return read_entry(entry, clock, routes); };
  inherit(marker_.take_up_files(records_kind, clock.gateways_now(), read_records, [&] {
    correct_other_boots(routes, clock);
    feed_.visit([&](Feed::State& state) { add_routes(state, std::exchange(routes, {})); });
  }));
  std::vector<iec61850::HeldSamples> streams;
  const auto read_samples = [&](ByteSpan entry) {
    return read_sample_entry(entry, clock, streams);
  };
  inherit(marker_.take_up_files(samples_kind, clock.gateways_now(), read_samples, [&] {
    feed_.visit([&](Feed::State& state) {
      for (const iec61850::HeldSamples& held : std::exchange(streams, {})) {
        if (!state.bus.inherit(held)) state.undescribed += held.samples.size();
      }
    });
  }));
}

std::vector<EntryFile> WaitingFiles::take_up_held(HeldRemains& read) {
  const ArrivalClock clock = feed_.clock();
  return marker_.take_up_files(
      HeldFiles::kind, clock.gateways_now(), [&](ByteSpan entry) { return read.add(entry, clock); },
      [&] { read.end_file(); });
}

void WaitingFiles::inherit(std::vector<EntryFile> files) {
  entries_ += files.size();
  std::ranges::move(files, std::back_inserter(inherited_));
}

void WaitingFiles::read_left_frames() {
  std::erase_if(left_frames_, [this](const auto& each) {
    return feed_.visit([&](Feed::State& state) {
      const auto& [label, left] = each;
      const auto device = std::ranges::find(state.devices, label, &Device::label);
      if (device == state.devices.end() || !(*device)->listed) {
        HeldFiles::give_up(state, label, left.frames.size());
      } else if (!(*device)->take_left(left.sender, left.frames)) {
        return false;
      }
      state.undescribed += left.left_out;
      return true;
    });
  });
}

std::size_t WaitingFiles::count_left_frames() const {
  std::size_t count = 0;
  for (const auto& [label, left] : left_frames_) count += left.frames.size();
  return count;
}

Result<> WaitingFiles::store(Duration waited) {
  if (waited > 0s && steady_now() >= look_at_) take_up_ended_runs();
  // The records of frames that no longer wait may be on any route.
  HeldFiles::Counts released = held_.released();
  const bool needed_samples = needs_samples_;
  const Result<> sampled = store_samples(waited);
  Result<> stored = store_due(released.empty() && !needed_samples ? waited : 0s);
  if (stored) stored = sampled;
  const Result<> held = held_.store(waited);
  if (!stored || own_.torn()) released.clear();
  note_moment(stored.has_value(), std::move(released));
  const Result<> stated = use_moments();
  return !stored ? stored : !held ? held : stated;
}

Result<> WaitingFiles::store_samples(Duration waited) {
  // As for the routes. But a disk that stays full must not keep files that are no longer needed.
  const bool has_room = samples_.write().has_value();
  const ArrivalClock clock = feed_.clock();
  const Instant arrived_by = waited > 0s ? clock.now() - waited : end_of_time;
  std::vector<iec61850::HeldSamples> due;
  feed_.visit([&](Feed::State& state) {
    if (has_room) due = state.bus.copy_held(arrived_by);
    needs_samples_ = state.bus.held().copied > 0;
  });
  for (iec61850::HeldSamples& held : due) {
    ++entries_;
    const Instant first = clock.retimed(held.samples.front().arrival.at);
    samples_.add(serialize(SampleEntry{std::move(held), clock.setting()}), first,
                 clock.gateways_now());
  }
  return samples_.write();
}

Result<> WaitingFiles::store_due(Duration waited) {
  // What a failed write left comes first, so that memory does not grow while the disk is full.
  TRY(own_.write());
  const ArrivalClock clock = feed_.clock();
  const Instant arrived_by = waited > 0s ? clock.now() - waited : end_of_time;
  std::vector<std::tuple<RoutePtr, Bytes, Bytes>> due;
  feed_.visit([&](Feed::State& state) {
    for (const RoutePtr& route : state.router.routes()) {
      Bytes hearsay;
      if (const auto& past = route->hearsay; past && !past->stored)
        std::ranges::copy(past->values, past->reading.append_to(hearsay, route->values_size));
      const std::size_t from = std::max(route->first, route->stored);
      if (hearsay.empty() && (from == route->queue.size() || route->front().arrival > arrived_by))
        continue;
      const ByteSpan records = ByteSpan(route->queue).subspan(from);
      due.emplace_back(route, Bytes(records.begin(), records.end()), std::move(hearsay));
      route->stored = route->queue.size();
    }
  });
  std::vector<RoutePtr> with_hearsay;
  for (auto& [route, records, hearsay] : due) {
    const auto [known, is_new] = numbers_.try_emplace(route, numbers_.size());
    ++entries_;
    if (!hearsay.empty()) with_hearsay.push_back(route);
    const Instant first = clock.retimed(first_arrival_in(hearsay.empty() ? records : hearsay));
    const Now now = clock.gateways_now();
    own_.add(serialize(Entry{known->second, is_new ? std::optional(route->pmu) : std::nullopt,
                             std::move(records), now, clock.setting(), std::move(hearsay)}),
             first, now);
  }
  Result<> written = own_.write();
  for (const RoutePtr& route : with_hearsay) {
    feed_.visit([&](Feed::State&) {
      if (route->hearsay) route->hearsay->stored = true;
    });
  }
  return written;
}

void WaitingFiles::note_moment(bool stored, HeldFiles::Counts released) {
  const Now now = feed_.both_clocks();
  feed_.visit([&](Feed::State& state) {
    Instant heard = std::min({state.read_through, held_.unstored_from(state),
                              state.bus.held().uncopied_from, losses_.look(state)});
    bool spent = !needs_samples_ && left_frames_.empty();
    for (const RoutePtr& route : state.router.routes()) {
      heard = std::min(heard, earliest_arrival(*route, std::max(route->first, route->stored)));
      spent = spent && route->stored <= route->first && !route->hearsay;
      if (route->hearsay && !route->hearsay->stored)
        heard = std::min(heard, route->hearsay->reading.arrival);
    }
    const bool known =
        heard != beginning_of_time && (spent || (stored && !own_.torn() && !samples_.torn()));
    // The feed takes on the gateway's clock as it is polled.
    const bool confirmed = state.offered_at > clock_confirmed_at_.load();
    moments_.add(state.offered_at,
                 {known ? statement_of(state.router.retimed(heard), now, confirmed) : stated_,
                  spent ? std::optional(entries_) : std::nullopt, std::move(released)});
  });
}

Result<> WaitingFiles::use_moments() {
  const Uptime through = spool_safe_through_;
  std::vector<EntryFile> spent;
  Result<> settled;
  if (const std::optional<Moment> moment = moments_.take_through(through)) {
    stated_ = moment->statement;
    settled = held_.settle(moment->released);
    if (moment->spent_after == entries_ && through > long_ago) {
      spent = std::exchange(inherited_, {});
      spent.push_back(std::exchange(own_, {*disk_, records_kind}));
      spent.push_back(std::exchange(samples_, {*disk_, samples_kind}));
      numbers_.clear();
    }
  }
  std::ranges::move(held_.take_spent(), std::back_inserter(spent));
  const Result<> stated = state();
  for (EntryFile& file : spent) file.remove();
  return settled ? stated : settled;
}

Result<> WaitingFiles::state() {
  const Now now = feed_.both_clocks();
  gateway::Statement statement = stated_;
  for (const EntryFile& file : inherited_) file.list_in(statement, now);
  own_.list_in(statement, now);
  samples_.list_in(statement, now);
  held_.list_in(statement, now);
  const std::lock_guard lock(marker_mutex_);
  if (spool_safe_through_.load() > span_given_at_) marker_.on_span_handed_over();
  TRY(marker_.state(std::move(statement), now));
  if (trace_ != nullptr) trace_->on_marked();
  return {};
}

void WaitingFiles::close() {
  feed_.visit([this](Feed::State& state) { losses_.flush(state); });
  const Uptime offered_at = feed_.visit([](Feed::State& state) { return state.offered_at; });
  if (offered_at <= spool_safe_through_.load()) marker_.close();
}

}  // namespace freezeframe::devices
