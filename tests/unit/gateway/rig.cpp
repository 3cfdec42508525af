#include "unit/gateway/rig.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "node/hosted_group.h"
#include "stream/opening.h"
#include "wire/records_encoding.h"

namespace freezeframe::gateway {

void Seat::send(Peer to, const Message& message) {
  if (!mute && cut_off_from != message.group) rig.carry(peer, to, message);
}

Now Seat::now() const {
  return {rig.now() + clock_error, Uptime{rig.now().time_since_epoch() - 400'000h + uptime_offset}};
}

// ---- Station ----

Station::Station(Rig& rig, Seat& its_seat, GatewayOptions options) : seat(its_seat), rig_(rig) {
  options.on_verdicts = [this](const Verdicts& verdicts) {
    for (std::size_t row = 0; row < verdicts.size(); ++row) {
      const Record record = verdicts.records[row];
      by_key[record.key].emplace_back(verdicts.verdicts[row], record.stamp);
      if (shares_tickets) continue;
      if (verdicts.tickets[row] == 0) {
        recovered[record.key] = verdicts.verdicts[row];
        continue;
      }
      const Answer answer{verdicts.verdicts[row], record.stamp, record.flags, verdicts.repeats,
                          std::string(verdicts.why)};
      EXPECT_TRUE(answers.emplace(verdicts.tickets[row], answer).second) << "a second verdict";
    }
  };
  if (!rig.on_demand) options.unawaited_period = options.batch_period;
  const std::string_view script = options.adopts_retired ? mover_owner : script_owner;
  Setup setup{
      options,
      fmt::format("{} {}", options.slot.empty() ? script : "gateway", raw(seat.peer) & 0xFF),
      raw(seat.peer),
      [this](const Event& event) {
        events.push_back(event);
        wants_catalog = wants_catalog || event.kind == Event::Kind::catalog_needed;
      },
      rig.spool,
      &seat.workers};
  CatalogPtr catalog = rig.first_catalog ? rig.first_catalog : rig.catalog();
  seat.machine = std::make_unique<Core>(seat, std::move(setup), std::move(catalog), seat.now());
  core().add_source(*this);
}

std::uint64_t Station::send(Reading reading) {
  arrived_.emplace_back(rig_.now(), std::move(reading));
  seat.due = long_ago;
  return sent_++;
}

Source::Progress Station::poll(Instant now, Intake& intake) {
  for (std::size_t left = per_poll; left > 0 && !arrived_.empty() && !intake.full();
       --left, arrived_.pop_front()) {
    const Reading& reading = arrived_.front().second;
    std::array<std::uint8_t, sizeof(double)> values{};
    store(values.data(), reading.value);
    intake.offer({{reading.sensor, reading.session, reading.seq},
                  SensorTime{reading.time.value_or(Instant{}).time_since_epoch()},
                  reading.flags | (reading.time ? 0 : flag::untimed),
                  values,
                  reading.causes,
                  sent_ - arrived_.size(),
                  tells_waits ? rig_.now() - arrived_.front().first : 0ns});
  }
  if (arrived_.empty()) return {};
  return {.backlog = true, .offered_through = now - (rig_.now() - arrived_.front().first) - 1ns};
}

Answer Station::answer(std::uint64_t ticket) {
  if (rig_.run_until([&] { return answers.contains(ticket); })) return answers.at(ticket);
  ADD_FAILURE() << "no verdict for ticket " << ticket;
  return {Verdict::overloaded};
}

void Station::stop() {
  core().spool_all();
  ASSERT_TRUE(rig_.run_until([&] { return core().spooled_all(); }));
  kill();
}

std::size_t Station::count(Verdict verdict) const {
  return std::ranges::count_if(answers, [&](const auto& each) {
    return each.second.verdict == verdict && !each.second.repeat;
  });
}

// ---- Rig ----

Rig::Rig(const Plan& plan) : now_(plan.start) {
  dataset().name = "live";
  dataset().archive = plan.archive;
  dataset().lateness = plan.lateness;
  dataset().retention = plan.retention;
  Settings settings{1, plan.archive ? DatasetKind::archive : DatasetKind::live, plan.lateness};
  settings.retention = plan.retention;
  settings.holds = plan.holds;
  for (std::uint32_t id = 0; id < 3 * plan.groups; ++id) {
    Seat& seat = seats_.emplace_back(*this, peer_of(NodeId{id}));
    seat_of_[seat.peer] = &seat;
    seat.machine = *Node::open(NodeId{id}, seat, seat.disk, seat.workers, id + 1, {id}, seat.now(),
                               plan.shape);
    const GroupId group{id / 3};
    if (plan.slow && id == 3 * (plan.groups - 1)) {
      dataset().classes = {{"slow", *plan.slow}};
      dataset().group_classes[group] = settings.sensor_class = "slow";
      settings.lateness = *plan.slow;
    }
    const Nodes roster{NodeId{id / 3 * 3}, NodeId{id / 3 * 3 + 1}, NodeId{id / 3 * 3 + 2}};
    catalog_.groups[group] = {group, "live", Group::State::ready, {roster.begin(), roster.end()}};
    carry(client_peer(0), seat.peer, {group, Create{first_config(roster, settings)}});
  }
  run_for(50ms);
}

SensorId Rig::add_sensor(std::uint32_t group, Timing timing, const Layout& layout) {
  const SensorId id{static_cast<std::uint32_t>(dataset().sensors.size())};
  dataset().sensors.push_back({.id = id,
                               .name = fmt::format("sensor-{}", raw(id)),
                               .schema = std::make_shared<Schema>(Schema{{}, layout}),
                               .timing = timing,
                               .group = GroupId{group}});
  ++catalog_.version;
  return id;
}

void Rig::move_sensor(SensorId id, std::uint32_t group) {
  Sensor& sensor = dataset().sensors.edit(raw(id));
  sensor.former_groups.push_back(std::exchange(sensor.group, GroupId{group}));
  ++catalog_.version;
  for (Station& station : stations_) {
    if (station.seat.machine && station.hears_catalog) station.core().set_catalog(catalog());
  }
}

Station& Rig::add_gateway(const std::vector<SensorId>& sensors, GatewayOptions options, bool wait) {
  Seat& seat = seats_.emplace_back(*this, client_peer(stations_.size() + 1));
  seat_of_[seat.peer] = &seat;
  seat.clock_error = gateway_clock_error;
  seat.uptime_offset = gateway_uptime_offset;
  Station& station = stations_.emplace_back(*this, seat, std::move(options));
  EXPECT_TRUE(station.core().adopt(sensors, seat.now()));
  const auto ready = [&] {
    const GatewayStatus status = station.core().status();
    return status.groups_writing + status.groups_standing_by == status.groups;
  };
  EXPECT_TRUE(!wait || run_until(ready)) << "the gateway never got ready";
  return station;
}

Seat& Rig::add_seat() {
  Seat& seat = seats_.emplace_back(*this, client_peer(1000 + seats_.size()));
  return *(seat_of_[seat.peer] = &seat);
}

void Rig::carry(Peer from, Peer to, const Message& message) {
  const auto* keys = std::get_if<KeyMessage>(&message.body);
  if (keys != nullptr) ++carried_.at(keys->index());
  if (keys != nullptr && loses && loses(*keys)) return;
  Duration takes = hop;
  for (const Peer end : {from, to}) takes += seat_of_.contains(end) ? seat_of_[end]->hop : 0ns;
  in_flight_.emplace(now_ + takes, Flight{from, to, message, flights_++});
}

std::vector<Rig::Flight> Rig::take_arrived() {
  std::vector<Flight> arrived;
  while (!in_flight_.empty() && in_flight_.begin()->first <= now_)
    arrived.push_back(std::move(in_flight_.extract(in_flight_.begin()).mapped()));
  if (!std::ranges::is_sorted(arrived, {}, &Flight::number))
    std::ranges::sort(arrived, {}, &Flight::number);
  return arrived;
}

void Rig::step() {
  for (Flight& flight : take_arrived()) {
    const auto seat = seat_of_.find(flight.to);
    if (seat == seat_of_.end() || !seat->second->machine) continue;
    if (seat->second->deaf || seat->second->cut_off_from == flight.message.group) continue;
    if (seat->second->hears) seat->second->hears(flight.message);
    seat->second->inbox.emplace_back(flight.from, std::move(flight.message));
  }
  for (Station& station : stations_) {
    if (station.seat.machine && station.hears_catalog &&
        std::exchange(station.wants_catalog, false)) {
      station.core().on_catalog_fetched(catalog());
    }
  }
  for (Seat& seat : seats_) {
    const Now now = seat.now();
    if (seat.paused || !seat.machine || (seat.inbox.empty() && now.steady < seat.due)) continue;
    for (auto& [from, message] : std::exchange(seat.inbox, {})) {
      seat.machine->on_message(from, std::move(message),
                               {now.wall - seat.held_up, now.steady - seat.held_up});
    }
    do {
      seat.due = seat.machine->on_turn(now);
    } while (!seat.stalled && seat.workers.run_all());
  }
  now_ += tick;
}

void Rig::run_for(Duration span) {
  for (const Instant end = now_ + span; now_ < end;) step();
}

bool Rig::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Instant end = now_ + limit; !done(); step()) {
    if (now_ >= end) return false;
  }
  return true;
}

void Rig::run_rounds(int rounds, const std::function<void(std::uint64_t)>& each) {
  for (; rounds > 0; --rounds) {
    each(++round_);
    run_for(1ms);
  }
}

void Rig::pause_group(std::uint32_t group, bool paused) {
  for (std::uint32_t id = 3 * group; id < 3 * group + 3; ++id) node(id).paused = paused;
}

Instant Rig::frontier(std::uint32_t group) {
  Seat& seat = node(3 * group);
  return static_cast<Node&>(*seat.machine).status(seat.now()).at(GroupId{group}).frontier;
}

Token Rig::token(const Reading& reading) const {
  return Token::of_record({reading.sensor, reading.session, reading.seq},
                          catalog_.find("live")->find(reading.sensor)->group);
}

// A writer has its ack before the replicas have each other's rows, so a look-up asks for those.
static void trade_rows(Rig& rig, const protocol::Replica& replica) {
  if (replica.row() == nullptr) return;
  const Row row = *replica.row();
  const auto is_delivered = [&] {
    return std::ranges::all_of(row.entries, [&](const Row::Entry& entry) {
      return replica.delivered(entry.stream) >= entry.held;
    });
  };
  if (is_delivered()) return;
  for (const NodeId peer : row.epoch.view.members) {
    if (peer == row.from) continue;
    rig.carry(peer_of(row.from), peer_of(peer), {replica.state().group, RowUpdate{row, true}});
  }
  rig.run_until(is_delivered, 1ms);
}

std::optional<Verdict> Rig::verdict_in_group(const Key& key, std::uint32_t group) {
  HostedGroup& hosted = *static_cast<Node&>(*node(3 * group).machine).find(GroupId{group});
  trade_rows(*this, *hosted.replica());
  History& history = *hosted.history();
  std::optional<Result<FoundKeys>> found;
  history.find_keys({key}, beginning_of_time, [&](Result<FoundKeys> given) { found = given; });
  node(3 * group).due = long_ago;
  run_until([&] { return found.has_value(); });
  const FoundKeys& keys = found.value().value();
  if (!keys.saved.empty()) return Verdict::saved;
  return keys.reasons.empty() ? std::nullopt : std::optional(keys.reasons[0]);
}

Records Rig::stored(std::uint32_t group) {
  Seat& seat = node(3 * group);
  History& history = *static_cast<Node&>(*seat.machine).find(GroupId{group})->history();
  std::optional<Result<QueryAnswer>> answer;
  history.query(RangeQuery{beginning_of_time, now_ + 24h, {}, {}, page_records_max},
                [&](Result<QueryAnswer> given) { answer = std::move(given); });
  run_until([&] { return answer.has_value(); });
  const auto& page = std::get<RangeAnswer>(answer.value().value().body);
  Records records;
  CHECK(!page.next && decode_records(page.records.span(), records), "the records fit one page");
  return records;
}

}  // namespace freezeframe::gateway
