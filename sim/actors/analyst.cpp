#include "actors/analyst.h"

#include <algorithm>
#include "reader/last_picture.h"

#include "base/check.h"

namespace freezeframe::sim {
namespace {

constexpr std::size_t reading_max = 4;

// No simulated load makes a reader busy, so a third of them act as though they were. As many
// take their groups to be far off.
reads::MessageSaving saving_of(std::uint64_t seed) {
  return seed % 3 == 0 ? reads::MessageSaving{3ms, true}
                       : reads::MessageSaving{.far = seed % 3 == 1};
}

std::string class_of(const GroupChecker& checker) {
  const std::string& name = checker.latest().settings.sensor_class;
  return name.empty() ? std::string(default_class) : name;
}

// A read of a class is that of all classes, less the sensors that are in another at its instant.
Records of_members(const Dataset* dated, const reads::Classes& classes, Instant at,
                   const Records& all) {
  if (classes.empty()) return all;
  const Dataset& dataset = *dated;
  Records found;
  for (std::size_t row = 0; row < all.size(); ++row) {
    std::string_view name = dataset.class_of(dataset.find(all.sensor[row])->group);
    for (std::size_t place = dataset.label_changes.size(); place-- > 0;) {
      const LabelChange& change = dataset.label_changes[place];
      if (change.sensor == all.sensor[row] && change.after >= at) name = change.former_class;
    }
    if (std::ranges::count(classes.names, name) > 0) found.push_back(all[row]);
  }
  return found;
}

}  // namespace

Analyst::Analyst(Cluster& cluster, Process& process, const Workload& workload, Duration period,
                 std::uint64_t& answers, const std::optional<Duration>& stall_max)
    : cluster_(cluster),
      process_(process),
      workload_(workload),
      period_(period),
      answers_(answers),
      stall_max_(stall_max),
      seed_(cluster.world().random().next()),
      reader_(
          process, seed_,
          [this](reads::Placement& placement) {
            learn_rosters(placement);
            learn_classes(placement);
          },
          saving_of(seed_), cluster.collectors()) {
  if (seed_ / 64 % 2 == 0) {
    reader_.pictures().last().rows_min = 1;
    reader_.pictures().last().age_min = 0ns;
  }
  reader_.gatherer().update([&](reads::Placement& placement) {
    learn_rosters(placement);
    workload.place_sensors(placement);
    // A group need not be removed for this: it is enough that no more sensors begin there.
    const Dataset* dataset = workload.dated_classes();
    if (dataset == nullptr || seed_ / 128 % 2 == 0) return;
    std::map<GroupId, std::uint64_t> resting;
    for (const GroupId group : std::span(dataset->groups).subspan(1))
      resting[group] = std::ranges::count(dataset->sensors, group, &Sensor::home);
    placement.resting().set(std::move(resting));
  });
}

void Analyst::learn_rosters(reads::Placement& placement) {
  for (const auto& [group, checker] : cluster_.checkers()) {
    placement.add_group(group, checker.latest().roster, class_of(checker));
  }
}

void Analyst::learn_classes(reads::Placement& placement) const {
  const Dataset* dataset = workload_.dated_classes();
  if (dataset == nullptr) return;
  for (const LabelChange& change : dataset->label_changes) {
    const Sensor& sensor = *dataset->find(change.sensor);
    for (const GroupId group : sensor.former_groups) placement.place(sensor.id, group);
    placement.place(sensor.id, sensor.group);
  }
  placement.membership().absorb(*dataset);
}

void Analyst::on_message(Peer from, Message&& message, Now now) {
  // A few readers make no crowd, so some are told of one for half of the time.
  auto* reply = std::get_if<ReadReply>(std::get_if<ReadMessage>(&message.body));
  if (reply != nullptr && seed_ / 16 % 3 == 0) {
    reply->crowded = now.steady.time_since_epoch() / 1s % 2 == 0;
    reply->has_room = seed_ / 48 % 3 != 0;
  }
  reader_.on_message(from, std::move(message), now);
}

Uptime Analyst::on_turn(Now now) {
  if (now.steady >= next_at_) {
    next_at_ = now.steady + cluster_.world().random().between(0ms, 2 * period_);
    if (reading_ < reading_max) read(now);
  }
  return std::min(next_at_, reader_.on_turn(now));
}

void Analyst::read(Now now) {
  Random& random = cluster_.world().random();
  StoreChecker& store_checker = cluster_.store_checker();
  Instant live = cluster_.world().now() + random.between(-3ms, 3ms);
  // So that a collector serves several reads from one copy.
  if (!cluster_.collectors().empty()) live = std::chrono::floor<std::chrono::milliseconds>(live);
  const Instant at = random.one_in(4) ? store_checker.draw_instant(live) : live;
  reads::ReadTerms terms{now.steady +
                         random.pick<Duration>({0ms, 10ms, 10ms, stall_max_.value_or(200ms)})};
  if (random.one_in(8)) terms.replica = random.below(3);
  if (!terms.replica && terms.deadline - now.steady == stall_max_) patient_.insert(terms.deadline);
  const auto& checkers = cluster_.checkers();
  if (class_of(checkers.rbegin()->second) != default_class && !cluster_.has_directory() &&
      random.one_in(2))
    terms.classes.names = {class_of(cluster_.checker(GroupId(random.below(checkers.size()))))};
  if (!terms.classes.empty())
    reader_.gatherer().update([this](reads::Placement& placement) { learn_classes(placement); });
  ++reading_;
  if (random.one_in(5)) {
    read_range({at - random.any_scale(1ms, 100ms), at, store_checker.draw_filter(), {}, 16}, terms);
  } else {
    read_picture({at, store_checker.draw_filter()}, terms);
  }
}

// I8. Whether a read that starts now must be refused.
bool Analyst::is_lost(Instant from, Instant to) const {
  const GroupChecker& first = cluster_.checkers().begin()->second;
  return cluster_.checkers().size() == 1 && first.has_given_up(from, to) &&
         std::ranges::all_of(cluster_.nodes(), [&](const Process* node) {
           const auto status = cluster_.status(*node->node(), cluster_.checkers().begin()->first);
           return !status || !status->config || status->frontier == beginning_of_time ||
                  status->frontier >= first.latest().given_up.back().through;
         });
}

void Analyst::read_picture(const PictureQuery& query, const reads::ReadTerms& terms) {
  const bool must_fail = is_lost(query.at, query.at);
  reader_.pictures().read(query, terms, [=, this](const auto& picture) {
    if (!picture) return check_refusal(query.at, query.at, terms, picture.error());
    REQUIRE(!must_fail, "P3: a picture is given of {}, which is lost", show(query.at));
    accept(query.at, query.sensors, terms,
           [&truth = cluster_.truth(), dated = workload_.dated_classes(), query, terms,
            groups = groups_in(terms), records = **picture] {
             require_same(records,
                          groups.empty() || dated != nullptr
                              ? of_members(dated, terms.classes, query.at,
                                           truth.picture({}, query.at, query.sensors))
                              : truth.picture_of_class(groups, query.at, query.sensors),
                          "the reader's picture at " + show(query.at));
           });
  });
}

void Analyst::read_range(const RangeQuery& query, const reads::ReadTerms& terms) {
  // So small that a block takes several pages, and a page several windows.
  RangeQuery asked = query;
  asked.run_bytes_max = 2000;
  const auto scan = reads::Scan::start(reader_.gatherer(), asked, [terms] { return terms; },
                                       {.window_records_max = 40});
  const bool must_fail = is_lost(query.from, query.to);
  scan->collect([=, this](const Result<Records>& range) {
    if (!range) return check_refusal(query.from, query.to, terms, range.error());
    REQUIRE(!must_fail, "P3: a range is given up to {}, across a lost span", show(query.to));
    accept(query.to, query.sensors, terms,
           [&truth = cluster_.truth(), dated = workload_.dated_classes(), query, terms,
            groups = groups_in(terms), records = *range] {
             require_same(records,
                          groups.empty() || dated != nullptr
                              ? of_members(dated, terms.classes, query.to,
                                           truth.range({}, query.from, query.to, query.sensors))
                              : truth.range_of_class(groups, query.from, query.to, query.sensors),
                          "the reader's range up to " + show(query.to));
           });
  });
}

// None for a read of every class.
std::set<GroupId> Analyst::groups_in(const reads::ReadTerms& terms) {
  std::set<GroupId> groups;
  for (const auto& [group, checker] : cluster_.checkers()) {
    if (std::ranges::count(terms.classes.names, class_of(checker)) > 0) groups.insert(group);
  }
  return groups;
}

// A read of some sensors may pass over some groups, so it binds none. It is checked again instead.
void Analyst::accept(Instant at, const Selection& sensors, const reads::ReadTerms& terms,
                     std::function<void()> check) {
  --reading_;
  ++answers_;
  // The answer may have been given just before a forced recovery gave its instant up.
  check = [&checkers = cluster_.checkers(), at, check = std::move(check)] {
    if (std::ranges::none_of(checkers, [at](const auto& each) {
          return each.second.can_lose_records() && each.second.has_given_up(at, at);
        }))
      check();
  };
  check();
  if (sensors) return cluster_.world().after(100ms, std::move(check));
  for (auto& [group, checker] : cluster_.checkers()) {
    if (terms.classes.empty() || groups_in(terms).contains(group)) checker.on_answered(at);
  }
}

void Analyst::check_refusal(Instant from, Instant at, const reads::ReadTerms& terms,
                            const Error& error) {
  if (dying_) return;
  --reading_;
  if (cluster_.world().traces_messages()) {
    cluster_.world().note("{} is refused {}: {}", process_.name(), show(at), error.message);
  }
  if (error.code == ErrorCode::unstable) {
    RARE_PATH("sim: a read is refused as unstable");
    REQUIRE(process_.now().steady >= terms.deadline, "P6: a read was refused before its bound");
  }
  REQUIRE(error.code == ErrorCode::expired || !stall_max_ || !patient_.contains(terms.deadline),
          "stalled by one node: at {}, a read of {} is refused: {}", show(cluster_.world().now()),
          show(at), error.message);
  const auto gave_up = [&](const auto& entry) { return entry.second.has_given_up(from, at); };
  REQUIRE(error.message.find("gave up") == std::string::npos ||
              std::ranges::any_of(cluster_.checkers(), gave_up),
          "P3: {} is refused as lost, outside any span that was given up", show(at));
  const auto lets_go = [&](const auto& entry) { return entry.second.may_have_expired(from, at); };
  REQUIRE(error.code != ErrorCode::expired || std::ranges::any_of(cluster_.checkers(), lets_go),
          "P3: {} is refused as expired, within retention", show(at));
}

}  // namespace freezeframe::sim
