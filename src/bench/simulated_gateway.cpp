#include "bench/simulated_gateway.h"

#include <algorithm>
#include <cmath>

#include "base/fail.h"
#include "client/admin/admin.h"

namespace freezeframe::bench {
namespace {

constexpr std::size_t offers_at_once = 128;

// Unaligned sensors would ask for a wake-up for every record. A real gateway's reads gather too.
constexpr Duration wake_up_step = 250us;

SensorSpec spec_of(const Fleet& fleet, SensorIndex index) {
  const SimulatedSensor& sensor = fleet[index];
  const SensorClass& kind = sensor.kind();
  Timing timing{.rate = kind.rate, .rising = sensor.times_rise()};
  if (kind.delay_known) timing.path_delay = sensor.delay() + kind.jitter.least;
  return {fleet.name(index), channels_of(kind), {{"class", kind.name}}, timing};
}

}  // namespace

Result<std::vector<SensorId>> register_fleet(Admin& admin, const std::string& dataset,
                                             const Fleet& fleet) {
  std::vector<SensorId> ids(fleet.size());
  for (std::uint32_t gateway = 0; gateway < fleet.gateways(); ++gateway) {
    const std::vector<SensorIndex>& sensors = fleet.sensors_of(gateway);
    std::vector<SensorSpec> specs;
    specs.reserve(sensors.size());
    for (const SensorIndex sensor : sensors) specs.push_back(spec_of(fleet, sensor));
    const std::vector<SensorId> given =
        TRY(admin.register_sensors(dataset, specs, fleet.scenario().records_per_second()));
    for (std::size_t index = 0; index < sensors.size(); ++index) ids[sensors[index]] = given[index];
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
    std::span<const SensorId> ids, std::uint32_t index, const TrueClock& clock) {
  std::unique_ptr<SimulatedGateway> self(new SimulatedGateway(fleet, index, clock));
  const ClusterShape& cluster = fleet.scenario().cluster;
  options.slot = fmt::format("{}-gateway-{}", fleet.scenario().sensors.front().name, index);
  if (cluster.batch_period) options.batch_period = options.unawaited_period = *cluster.batch_period;
  options.takeover_after = std::max(options.takeover_after, 4 * options.batch_period);
  options.grace = std::max<Duration>(500ms, 4 * options.batch_period);
  options.on_verdicts = std::bind_front(&SimulatedGateway::on_verdicts, self.get());
  self->gateway_ = TRY(Gateway::open(cluster_file, std::move(options)));

  std::vector<SensorId> own;
  for (const SensorIndex sensor : fleet.sensors_of(index)) {
    own.push_back(ids[sensor]);
    self->values_size_max_ = std::max(self->values_size_max_, fleet[sensor].kind().values_size());
  }
  TRY(self->gateway_->adopt(own));
  TRY(self->gateway_->wait_until_ready());
  return self;
}

Result<> SimulatedGateway::start(const Roll& roll, Elapsed until) {
  roll_ = &roll;
  until_ = until;
  next_arrival_ = std::max(clock_.now() - roll.origin(), Elapsed{});
  offers_.resize(offers_at_once);
  causes_.resize(offers_at_once);
  values_.resize(offers_at_once * values_size_max_);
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
  const Elapsed elapsed = true_time_of(now) - roll_->origin();
  if (!feed_) feed_.emplace(fleet_, fleet_.sensors_of(index_), elapsed, until_);

  arrived_.clear();
  feed_->take(elapsed, arrived_, lost_);
  for (const Arrival& arrival : arrived_) add_offers(arrival, elapsed, intake);
  if (offers_filled_ > 0) hand_over(intake);
  if (!lost_.empty()) note_lost();

  const Elapsed next = feed_->next();
  next_arrival_ = next;
  if (next == forever) return {};
  if (next <= elapsed) {
    return {.due = now, .backlog = true, .offered_through = now - (elapsed - next) - 1ns};
  }
  const Elapsed wake_up = (next + wake_up_step - 1ns) / wake_up_step * wake_up_step;
  return {.due = now + (wake_up - elapsed)};
}

void SimulatedGateway::add_offers(const Arrival& arrival, Elapsed now, Intake& intake) {
  const SimulatedSensor& first = fleet_[arrival.sensor];
  const std::size_t size = first.kind().values_size();
  Offer shared{.key = roll_->key(arrival.sensor, arrival.number),
               .flags = first.flags_at(arrival.taken),
               .ticket = static_cast<std::uint64_t>(arrival.arrival.count()),
               .waited = now - arrival.arrival};
  const Hop* hop = first.hops().empty() ? nullptr : first.hop(arrival.number);
  if (hop != nullptr && hop->has_cause) {
    causes_[offers_filled_] = gateway_->token(roll_->key(hop->cause_sensor, hop->cause_number));
    shared.causes = {&causes_[offers_filled_], 1};
  }
  for (SensorIndex index = arrival.sensor; index < arrival.sensor + arrival.sensors; ++index) {
    const SimulatedSensor& sensor = fleet_[index];
    std::uint8_t* values = &values_[offers_filled_ * values_size_max_];
    sensor.values(arrival.number, values);
    Offer& offer = offers_[offers_filled_] = shared;
    offer.key.sensor = roll_->ids()[index];
    offer.time = roll_->sensor_time(sensor.clock_at(arrival.taken));
    offer.values = {values, size};
    if (++offers_filled_ == offers_.size()) hand_over(intake);
  }
}

void SimulatedGateway::hand_over(Intake& intake) {
  intake.offer(std::span(offers_).first(std::exchange(offers_filled_, 0)));
}

void SimulatedGateway::note_lost() {
  const std::lock_guard lock(mutex_);
  for (const Arrival& lost : lost_) {
    news_.fates.add(lost.sensor, lost.number, Fate::lost_on_the_way, lost.sensors);
  }
  lost_.clear();
}

// How many rows from `first` on are saved as they came, with one number, of consecutive sensors.
std::uint32_t SimulatedGateway::plain_run(const Verdicts& verdicts, std::size_t first) const {
  const Records& records = verdicts.records;
  const SensorIndex sensor = roll_->index_of(records.sensor[first]);
  const std::span<const SensorId> ids = std::span(roll_->ids()).subspan(sensor);
  const std::size_t most = std::min(ids.size(), records.size() - first);
  std::uint32_t length = 0;
  for (std::size_t row = first; length < most; ++length, ++row) {
    if (records.sensor[row] != ids[length] || records.seq[row] != records.seq[first] ||
        verdicts.verdicts[row] != Verdict::saved || Lift(records, row) != Lift{}) {
      break;
    }
  }
  return length;
}

void SimulatedGateway::on_verdicts(const Verdicts& verdicts) {
  const Records& records = verdicts.records;
  const std::lock_guard lock(mutex_);
  for (std::size_t row = 0; row < records.size();) {
    const SensorIndex sensor = roll_->index_of(records.sensor[row]);
    const auto number = static_cast<Number>(records.seq[row]);
    const Verdict verdict = verdicts.verdicts[row];
    std::uint32_t length = 1;
    if (verdict != Verdict::saved) {
      news_.fates.add(sensor, number, fate_of(verdict));
      if (news_.rejection.empty()) news_.rejection = gateway_->explain(verdicts, row);
    } else if (const Lift lift(records, row); lift != Lift{}) {
      news_.fates.add_saved(sensor, number, lift);
    } else {
      length = plain_run(verdicts, row);
      news_.fates.add(sensor, number, fate_of(verdict), length);
    }
    row += length;
  }
  time_acks(verdicts);
}

void SimulatedGateway::time_acks(const Verdicts& verdicts) {
  const Elapsed now = clock_.now() - roll_->origin();
  const std::span<const std::uint64_t> tickets = verdicts.tickets;
  for (auto first = tickets.begin(); first != tickets.end();) {
    const auto end = std::find_if(first, tickets.end(), [&](auto next) { return next != *first; });
    const Elapsed arrival{*first};
    if (fleet_.scenario().measures(arrival)) news_.ack.add(now - arrival, end - first);
    first = end;
  }
}

SimulatedGateway::News SimulatedGateway::take_news() {
  const std::lock_guard lock(mutex_);
  return std::exchange(news_, {});
}

Duration SimulatedGateway::behind() const {
  return std::max(clock_.now() - roll_->origin() - next_arrival_.load(), Duration{});
}

}  // namespace freezeframe::bench
