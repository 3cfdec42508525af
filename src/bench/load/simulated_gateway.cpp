#include "bench/load/simulated_gateway.h"

#include <algorithm>
#include <cmath>

#include "admin/admin.h"
#include "base/fail.h"
#include "base/vectorised.h"
#include "bench/check/downtime.h"
#include "bench/check/outages.h"
#include "devices/timing.h"

namespace freezeframe::bench {
namespace {

// Unaligned sensors would ask for a wake-up for every record. A real gateway's reads gather too.
constexpr Duration wake_up_step = 250us;

// Of a large batch, one record in this many stands for them in the histogram of acks.
constexpr std::size_t ack_sampling = 31;
constexpr std::size_t acks_few = 256;

constexpr std::size_t lanes = 8;

// Some records of one cohort, in columns.
struct Readings {
  template <class T>
  using Column = std::array<T, Feed::arrivals_at_once + lanes>;

  void add(const Arrival& record) {
    sensors[count] = record.sensor;
    draws[count] = record.number;
    times[count++] = record.taken.count();
  }

  std::uint32_t count = 0;
  Column<std::uint64_t> sensors;
  Column<std::uint64_t> draws;  // Until they are taken, their numbers.
  Column<Elapsed::rep> times;   // Until they are taken, in true time.
};

VECTORISED void take(const Cohort& cohort, Readings& __restrict readings) {
  const std::size_t count = readings.count;
  // It goes on to the end of a whole vector.
  std::fill_n(&readings.sensors[count], lanes, 0);
  std::fill_n(&readings.draws[count], lanes, 0);
  std::fill_n(&readings.times[count], lanes, 0);
  for (std::size_t row = 0; row < (count + lanes - 1) / lanes * lanes; ++row) {
    const SimulatedSensor sensor(cohort, static_cast<SensorIndex>(readings.sensors[row]));
    readings.draws[row] = sensor.draw(static_cast<Number>(readings.draws[row]));
    readings.times[row] = sensor.drifted(Elapsed{readings.times[row]}).count();
  }
}

// Tickets are arrivals. Gives the earliest, and how many are before the bound.
VECTORISED std::pair<Elapsed, std::size_t> survey(std::span<const std::uint64_t> tickets,
                                                  Elapsed bound) {
  Elapsed::rep earliest = forever.count();
  std::size_t before = 0;
  for (const std::uint64_t ticket : tickets) {
    earliest = std::min(earliest, static_cast<Elapsed::rep>(ticket));
    before += static_cast<Elapsed::rep>(ticket) < bound.count() ? 1 : 0;
  }
  return {Elapsed{earliest}, before};
}

SensorSpec spec_of(const Fleet& fleet, SensorIndex index) {
  const SimulatedSensor& sensor = fleet[index];
  const SensorClass& kind = sensor.kind();
  Timing timing{.rate = kind.rate, .rising = sensor.times_rise()};
  if (kind.delay_known) timing.path_delay = sensor.delay() + kind.jitter.least;
  return {.name = fleet.name(index),
          .channels = channels_of(kind),
          .tags = {{"class", kind.name}},
          .timing = timing,
          .sensor_class = kind.dataset_class()};
}

}  // namespace

Result<std::vector<SensorId>> register_fleet(Admin& admin, const std::string& dataset,
                                             const Fleet& fleet) {
  std::vector<SensorId> ids(fleet.size());
  for (std::uint32_t gateway = 0; gateway < fleet.gateways(); ++gateway) {
    std::map<std::string, std::vector<SensorIndex>> by_class;
    for (const SensorIndex sensor : fleet.sensors_of(gateway))
      by_class[fleet[sensor].kind().dataset_class()].push_back(sensor);
    for (const auto& [name, sensors] : by_class) {
      std::vector<SensorSpec> specs;
      specs.reserve(sensors.size());
      for (const SensorIndex sensor : sensors) specs.push_back(spec_of(fleet, sensor));
      const std::vector<SensorId> given =
          TRY(admin.register_sensors(dataset, specs, fleet.scenario().records_per_second(name)));
      for (std::size_t index = 0; index < sensors.size(); ++index)
        ids[sensors[index]] = given[index];
    }
  }
  return ids;
}

Instant choose_origin(const Scenario& scenario, Instant now) {
  const Instant soonest = now + 200ms;
  const bool tenths_do = std::ranges::all_of(
      scenario.sensors, [](const SensorClass& kind) { return std::fmod(kind.rate, 10) == 0; });
  if (tenths_do) return std::chrono::ceil<std::chrono::duration<std::int64_t, std::deci>>(soonest);
  return std::chrono::ceil<std::chrono::seconds>(soonest);
}

Result<std::unique_ptr<SimulatedGateway>> SimulatedGateway::open(
    const std::string& cluster_file, GatewayOptions options, const Fleet& fleet,
    std::span<const SensorId> ids, std::uint32_t index, const TrueClock& clock,
    std::atomic<std::uint64_t>* old_verdicts) {
  std::unique_ptr<SimulatedGateway> self(new SimulatedGateway(fleet, ids, index, clock));
  self->old_verdicts_ = old_verdicts;
  const ClusterShape& cluster = fleet.scenario().cluster;
  options.slot = fmt::format("{}-gateway-{}", fleet.scenario().sensors.front().name, index);
  if (cluster.batch_period) options.batch_period = options.unawaited_period = *cluster.batch_period;
  options.takeover_after = std::max(options.takeover_after, 4 * options.batch_period);
  options.grace = std::max(gateway_grace, 4 * options.batch_period);
  // The `gateway` command promises this of its devices too.
  options.evenly_spaced = std::ranges::all_of(
      fleet.sensors_of(index), [&](SensorIndex sensor) { return fleet[sensor].evenly_spaced(); });
  options.fixed_rates = options.evenly_spaced;
  options.on_verdicts = std::bind_front(&SimulatedGateway::on_verdicts, self.get());
  options.on_saved = std::bind_front(&SimulatedGateway::on_saved, self.get());
  self->gateway_ = TRY(Gateway::open(cluster_file, std::move(options)));

  std::vector<SensorId> own;
  for (const SensorIndex sensor : fleet.sensors_of(index)) {
    own.push_back(ids[sensor]);
    if (fleet[sensor].has_silence() && fleet[sensor].hops().empty())
      self->silenced_.emplace_back(sensor, false);
    self->values_size_max_ = std::max(self->values_size_max_, fleet[sensor].kind().values_size());
  }
  TRY(self->gateway_->adopt(own));
  TRY(self->gateway_->wait_until_ready());
  return self;
}

Result<> SimulatedGateway::start(Instant origin, Elapsed until) {
  {
    const std::lock_guard lock(mutex_);
    start_.emplace(origin);
  }
  until_ = until;
  next_arrival_ = std::max(clock_.now() - origin, Elapsed{});
  values_.resize(offers_.size() * values_size_max_);
  return gateway_->add_source(*this);
}

// The gateway's clock may be wrong, and the thread may have been held up since it was read. Taking
// that for time that records had waited would make their clocks look fast.
Instant SimulatedGateway::true_time_of(Instant gateway_clock) {
  std::shift_left(clock_errors_.begin(), clock_errors_.end(), 1);
  clock_errors_.back() = clock_.now() - gateway_clock;
  return gateway_clock + std::ranges::min(clock_errors_);
}

Source::Progress SimulatedGateway::poll(Instant now, Intake& intake) {
  const Elapsed elapsed = true_time_of(now) - start_->origin();
  if (!feed_) feed_.emplace(fleet_, fleet_.sensors_of(index_), elapsed, until_);

  tell_of_absences(elapsed, intake);
  SampledCpu::Stretch stretch(offering_cpu_);
  feed_->take(elapsed, [&](std::span<const Arrival> arrived) {
    for (std::size_t made = 0; made < arrived.size();) made = make_offers(arrived, made, elapsed);
    stretch.leave_out([&] { intake.offer(std::span(offers_).first(arrived.size())); });
  });
  note_lost(feed_->take_lost());

  const Elapsed next = feed_->next();
  next_arrival_ = next;
  if (next == forever) return {};
  if (next <= elapsed) {
    return {.due = now, .backlog = true, .offered_through = now - (elapsed - next) - 1ns};
  }
  const Elapsed wake_up = (next + wake_up_step - 1ns) / wake_up_step * wake_up_step;
  return {.due = now + (wake_up - elapsed)};
}

// As `gateway` does with a device that falls silent, and later reconnects.
void SimulatedGateway::tell_of_absences(Elapsed now, Intake& intake) {
  for (auto& [index, was_away] : silenced_) {
    const SensorClass& kind = fleet_[index].kind();
    const auto [from, until] = fleet_[index].cohort().script->silence_at(now);
    const Duration patience = std::max(
        devices::timing::give_up_after,
        std::chrono::ceil<Duration>(devices::timing::give_up_after_periods / kind.rate * 1s));
    const bool is_away =
        now - from >= patience && until - now > fleet_.scenario().lateness_of(kind);
    if (std::exchange(was_away, is_away) != is_away)
      intake.expect(ids_.all()[index], {is_away ? std::optional<Duration>(0s) : std::nullopt});
  }
}

// From `first` on, for as long as the sensors are of one cohort. Returns where that ends.
std::size_t SimulatedGateway::make_offers(std::span<const Arrival> arrived, std::size_t first,
                                          Elapsed now) {
  const std::uint32_t cohort_index = arrived[first].cohort;
  const std::span<const SensorId> ids = ids_.all();
  Readings readings;  // NOLINT(*-member-init)
  for (const Arrival& record : arrived.subspan(first)) {
    if (record.cohort != cohort_index) break;
    readings.add(record);
    __builtin_prefetch(&ids[record.sensor]);
  }
  const Cohort& cohort = feed_->cohort(cohort_index);
  take(cohort, readings);
  std::uint8_t* const values = &values_[first * values_size_max_];
  fill_values(cohort.kind, std::span(readings.draws).first(readings.count), values);

  const SimulatedSensor any(cohort, 0);
  const bool is_scripted = any.is_scripted();
  const std::uint32_t flags = any.flags_at(0s);
  const std::size_t size = cohort.kind.values_size();
  const std::uint32_t session = start_->session();
  const SensorTime origin = start_->sensor_time(0s);
  for (std::size_t index = 0, row = first; index < readings.count; ++index, ++row) {
    const Arrival& record = arrived[row];
    Offer& offer = offers_[row];
    offer.key = {ids[record.sensor], session, record.number};
    offer.time = origin + Elapsed{readings.times[index]};
    offer.flags = flags;
    if (is_scripted) [[unlikely]] {
      offer.time += any.clock_error(record.taken);
      offer.flags = any.flags_at(record.taken);
    }
    offer.values = {values + index * size, size};
    offer.causes = record.hops > 0 ? causes_of(record, causes_[row]) : std::span<const Token>();
    offer.ticket = static_cast<std::uint64_t>(record.arrival.count());
    offer.waited = now - record.arrival;
  }
  return first + readings.count;
}

std::span<const Token> SimulatedGateway::causes_of(const Arrival& record, Token& room) const {
  const Hop& hop = *fleet_[record.sensor].hop(record.number);
  if (!hop.has_cause) return {};
  room = gateway_->token({ids_.all()[hop.cause_sensor], start_->session(), hop.cause_number});
  return {&room, 1};
}

void SimulatedGateway::note_lost(std::span<const Arrival> lost) {
  if (lost.empty()) return;
  const std::lock_guard lock(mutex_);
  for (const Arrival& record : lost) {
    news_.runs.add(record.sensor, record.number, Outcome::lost_on_the_way);
  }
}

void SimulatedGateway::on_verdicts(const Verdicts& verdicts) {
  const std::lock_guard lock(mutex_);
  const SampledCpu::Stretch stretch(counting_cpu_);
  folder_.add(verdicts, ids_, news_.runs);
  if (!start_) return count_old(verdicts.tickets.size());  // `gateway_` may not even be set.
  if (news_.rejection.empty() && verdicts.verdicts.front() != Verdict::saved) {
    news_.rejection = gateway_->explain(verdicts, 0);
  }
  time_acks(verdicts.tickets);
}

void SimulatedGateway::on_saved(const SavedRuns& saved) {
  const std::lock_guard lock(mutex_);
  const SampledCpu::Stretch stretch(counting_cpu_);
  folder_.add(saved.runs, ids_, news_.runs);
  start_ ? time_acks(saved.tickets) : count_old(saved.tickets.size());
}

void SimulatedGateway::count_old(std::size_t count) {
  news_.old += count;
  if (old_verdicts_ != nullptr) *old_verdicts_ += count;
}

void SimulatedGateway::time_acks(std::span<const std::uint64_t> tickets) {
  const Elapsed now = clock_.now() - start_->origin();
  const auto [earliest, old] = survey(tickets, now - unspooled);
  if (old > 0) count_old(old);
  const Scenario& scenario = fleet_.scenario();
  if (scenario.measures(earliest)) news_.ack.max = std::max(news_.ack.max, now - earliest);
  const std::size_t stride = tickets.size() > acks_few ? ack_sampling : 1;
  for (std::size_t row = 0; row < tickets.size(); row += stride) {
    const Elapsed arrival{tickets[row]};
    if (scenario.measures(arrival))
      news_.ack.add(now - arrival, std::min(stride, tickets.size() - row));
  }
}

SimulatedGateway::News SimulatedGateway::take_news() {
  // Room is made here, so that the gateway's thread need not.
  News fresh{.runs = VerdictRuns::with_room(room_)};
  {
    const std::lock_guard lock(mutex_);
    folder_.flush(news_.runs);
    std::swap(news_, fresh);
  }
  room_ = fresh.runs.size();
  return fresh;
}

Duration SimulatedGateway::behind() const {
  return std::max(clock_.now() - start_->origin() - next_arrival_.load(), Duration{});
}

}  // namespace freezeframe::bench
