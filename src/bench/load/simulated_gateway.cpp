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

template <class T>
bool is_zero(const Between<T>& range) {
  return range.least == T{} && range.most == T{};
}

bool is_short(const SensorClass& kind) {
  return kind.blob == 0 && kind.channels <= channels_at_once;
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
  values_.resize(offers_.size() * values_size_max_ + channels_at_once * sizeof(float));
  return gateway_->add_source(*this);
}

// The gateway's clock may be wrong, and the thread may have been held up since it was read. Taking
// that for time that records had waited would make their clocks look fast.
Instant SimulatedGateway::true_time_of(Instant gateway_clock) {
  std::shift_left(clock_errors_.begin(), clock_errors_.end(), 1);
  clock_errors_.back() = clock_.now() - gateway_clock;
  return gateway_clock + std::ranges::min(clock_errors_);
}

// On a rough path the cohorts are well mixed, so nothing here is done for a stretch of one.
VECTORISED void SimulatedGateway::make_offers(std::span<const Arrival> arrived, Elapsed now) {
  const SensorId* const ids = ids_.all().data();
  const Recipe* const recipes = recipes_.data();
  const std::uint32_t session = start_->session();
  const SensorTime origin = start_->sensor_time(0s);
  std::uint8_t* values = values_.data();
  std::uint32_t unusual = 0;
  for (Offer* offer = offers_.data(); const Arrival& record : arrived) {
    const Recipe recipe = recipes[record.cohort];
    offer->key = {ids[record.sensor], session, record.number};
    offer->time = origin + record.taken;
    offer->flags = 0;
    offer->values = {values, recipe.values_size};
    offer->ticket = static_cast<std::uint64_t>(record.arrival.count());
    offer->waited = now - record.arrival;
    fill_channels(record.draw, 0, values);  // The next record overwrites what is too much.
    values += recipe.values_size;
    if ((recipe.is_unusual | record.hops) != 0) [[unlikely]] {
      __builtin_prefetch(&fleet_[record.sensor]);
      unusual_[unusual++] = static_cast<std::uint8_t>(offer - offers_.data());
    }
    ++offer;
  }
  unusual_count_ = unusual;
}

void SimulatedGateway::start_feed(Elapsed from) {
  feed_.emplace(fleet_, fleet_.sensors_of(index_), from, until_);
  for (const Cohort* cohort : feed_->cohorts()) {
    const SensorClass& kind = cohort->kind;
    const bool is_usual = cohort->script == nullptr && kind.locked && is_zero(kind.clock_offset) &&
                          is_zero(kind.clock_drift_ppm) && is_short(kind);
    recipes_.push_back({static_cast<std::uint32_t>(kind.values_size()), is_usual ? 0U : 1U});
  }
}

Source::Progress SimulatedGateway::poll(Instant now, Intake& intake) {
  const Elapsed elapsed = true_time_of(now) - start_->origin();
  if (!feed_) start_feed(elapsed);

  tell_of_absences(elapsed, intake);
  SampledCpu::Stretch stretch(offering_cpu_);
  feed_->take(elapsed, [&](std::span<const Arrival> arrived) {
    make_offers(arrived, elapsed);
    const std::span unusual = std::span(unusual_).first(unusual_count_);
    for (const std::uint8_t row : unusual) finish_offer(arrived[row], row);
    stretch.leave_out([&] { intake.offer(std::span(offers_).first(arrived.size())); });
    for (const std::uint8_t row : unusual) offers_[row].causes = {};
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

void SimulatedGateway::finish_offer(const Arrival& record, std::size_t row) {
  Offer& offer = offers_[row];
  const SimulatedSensor& sensor = fleet_[record.sensor];
  offer.time = start_->sensor_time(sensor.clock_at(record.taken));
  offer.flags = sensor.flags_at(record.taken);
  if (!is_short(sensor.kind()))
    fill_values(sensor.kind(), record.draw, &values_[offer.values.data() - values_.data()]);
  if (record.hops > 0) offer.causes = causes_of(record, causes_[row]);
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
