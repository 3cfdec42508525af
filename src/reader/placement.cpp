#include "reader/placement.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/fail.h"
#include "base/overloaded.h"

namespace freezeframe::reads {
namespace {

ChannelPlan* plan_of(Query& query) {
  return std::visit(Overloaded{[](DigestQuery&) -> ChannelPlan* { return nullptr; },
                               [](LateQuery& late) { return &late.range.channels; },
                               [](auto& other) { return &other.channels; }},
                    query);
}

// Parts are in the order of their groups.
std::span<const Part> parts_of(const Parts& parts, GroupId group) {
  const auto group_of = [](const Part& part) { return part.question.group; };
  return {std::ranges::lower_bound(parts, group, {}, group_of),
          std::ranges::upper_bound(parts, group, {}, group_of)};
}

bool asks_for(const Part& part, SensorId sensor) {
  const Selection* selection = selection_of(part.question.query);
  return selection == nullptr || !*selection || std::ranges::binary_search(**selection, sensor);
}

// Takes out the sensors that are wanted whole, if others have thresholds.
std::vector<SensorId> take_whole(std::vector<SensorId>& share, const ChannelPlan& plan) {
  std::vector<SensorId> whole;
  if (!has_thresholds(plan)) return whole;
  const auto is_whole = [&](SensorId sensor) { return run_for(plan, sensor).thresholds.empty(); };
  if (std::ranges::all_of(share, is_whole)) return whole;
  std::ranges::copy_if(share, std::back_inserter(whole), is_whole);
  std::erase_if(share, is_whole);
  return whole;
}

void note_shown(GroupId group, std::uint64_t version, LabelsShown& shown) {
  if (version == 0) return;
  auto known = std::ranges::lower_bound(shown, group, {}, &LabelsShown::value_type::first);
  if (known == shown.end() || known->first != group) known = shown.emplace(known, group, version);
  known->second = std::max(known->second, version);
}

}  // namespace

void Placement::add_group(GroupId group, const Nodes& roster, std::string_view sensor_class) {
  classes_[group] = sensor_class;
  if (std::exchange(rosters_[group], roster) != roster) ++version_;
}

Nodes Placement::roster_of(GroupId group) const {
  const auto found = rosters_.find(group);
  return found != rosters_.end() ? found->second : Nodes();
}

void Placement::place(SensorId sensor, GroupId group) {
  Groups& groups = groups_by_sensor_[raw(sensor)];
  if (std::ranges::find(groups, group) == groups.end()) groups.push_back(group);
  if (groups.size() > 1) moved_.insert(sensor);
  rosters_.try_emplace(group);
}

void Placement::absorb(const Catalog& catalog, const Dataset& dataset) {
  dataset.sensors.for_each_change(absorbed_, [this](const Sensor& sensor) {
    for (const GroupId group : sensor.former_groups) place(sensor.id, group);
    place(sensor.id, sensor.group);
  });
  absorbed_ = dataset.sensors;
  life_ = dataset.life;
  membership_.absorb(dataset);
  std::map<GroupId, std::uint64_t> resting;
  for (const GroupId id : dataset.groups) {
    if (const Group* group = catalog.find(id)) {
      add_group(id, Nodes(group->roster.begin(), group->roster.end()), dataset.class_of(id));
      if (group->rests_with) resting[id] = *group->rests_with;
    }
  }
  resting_.set(std::move(resting));
}

const Placement::Groups* Placement::groups_of(SensorId sensor) const {
  const Groups* groups = groups_by_sensor_.find(raw(sensor));
  return groups != nullptr && !groups->empty() ? groups : nullptr;
}

// A group that is known only by hearsay may be of any class.
bool Placement::is_outside(GroupId group, const Classes& classes) const {
  if (classes.empty()) return false;
  const auto known = classes_.find(group);
  return known != classes_.end() && std::ranges::count(classes.names, known->second) == 0;
}

Result<> Placement::check_known(const Classes& classes) const {
  for (const std::string& name : classes.names) {
    if (std::ranges::any_of(classes_, [&](const auto& each) { return each.second == name; }))
      continue;
    std::set<std::string_view> known;
    for (const auto& each : classes_) known.insert(each.second);
    return fail(ErrorCode::not_found, "there is no class '{}'; the dataset has: {}", name,
                fmt::join(known, ", "));
  }
  return {};
}

Placement::Shares Placement::shares_of(const Selection& wanted, const Classes& classes,
                                       const Reach& reach) const {
  const auto is_left_out = [&](GroupId group) { return is_outside(group, classes); };
  Shares shares{.everywhere = !wanted || !classes.empty()};
  for (const SensorId sensor : wanted ? std::span(*wanted) : std::span<const SensorId>()) {
    // Only a group that is not asked could say where the sensor went from there.
    if (const Groups* groups = groups_of(sensor); groups != nullptr &&
                                                  std::ranges::none_of(*groups, is_left_out) &&
                                                  !(reach.roll && reach.roll->lists(sensor))) {
      for (const GroupId group : *groups) shares.sensors[group].push_back(sensor);
      continue;
    }
    // The groups are asked even if it is in another class, since they say whether that still holds.
    const bool is_wanted = !reach.roll || !reach.roll->is_other(sensor);
    for (const auto& [group, roster] : rosters_) {
      if (is_left_out(group)) continue;
      std::vector<SensorId>& share = shares.sensors[group];
      if (is_wanted) share.push_back(sensor);
    }
    shares.everywhere = true;
  }
  for (const SensorId sensor : reach.sought) {
    const Groups* groups = groups_of(sensor);
    CHECK(groups != nullptr, "a sensor is sought that was never placed");
    for (const GroupId group : *groups) {
      if (is_left_out(group)) shares.sensors[group].push_back(sensor);
    }
  }
  return shares;
}

Result<Parts> Placement::plan(Query query, const Classes& classes, const Reach& reach) const {
  TRY(check_known(classes));
  Selection* selection = selection_of(query);
  const Selection wanted = selection != nullptr ? std::exchange(*selection, {}) : Selection();

  ChannelPlan* plan = wanted ? plan_of(query) : nullptr;
  const ChannelPlan whole_plan = plan != nullptr ? std::move(*plan) : ChannelPlan();
  Shares shares = shares_of(wanted, classes, reach);

  auto* picture = std::get_if<PictureQuery>(&query);
  std::map<GroupId, std::vector<Omission>> omissions;
  for (const Omission& each : picture != nullptr ? picture->omissions : std::vector<Omission>()) {
    const Groups* groups = groups_of(each.first);
    CHECK(groups != nullptr, "a sensor is omitted that was never placed");
    for (const GroupId group : *groups) omissions[group].push_back(each);
  }
  if (picture != nullptr && !wanted && reach.roll) {
    for (const SensorId sensor : reach.roll->others) {
      for (const GroupId group : *groups_of(sensor)) {
        if (!is_outside(group, classes)) add_omission(omissions[group], sensor, end_of_time);
      }
    }
  }

  const auto departures = departures_.find(classes.names);
  const bool has_departures =
      picture != nullptr && !classes.with_departed && departures != departures_.end();

  Parts parts;
  parts.reserve(wanted ? shares.sensors.size() : rosters_.size());
  for (const auto& [group, roster] : rosters_) {
    const bool is_own = !is_outside(group, classes);
    if ((wanted || !is_own) && !shares.sensors.contains(group)) continue;
    if (roster.empty()) {
      return fail(ErrorCode::unavailable,
                  "group {} is new, and the directory has not said where it is", raw(group));
    }
    if (!omissions.empty() || has_departures) picture->omissions = omissions[group];
    if (has_departures) departures->second.omit(group, reach.roll.get(), *picture);
    const auto listed = listed_.find(group);
    const std::uint32_t groups_known = !is_own || !shares.everywhere ? UINT32_MAX
                                       : listed != listed_.end()     ? listed->second
                                                                     : 0;
    const auto add = [&, &group = group, &roster = roster](std::vector<SensorId> share) {
      if (plan != nullptr) *plan = plan_for(whole_plan, share);
      Query asked = is_own ? query : reach.for_other_class(group, query);
      if (wanted || !is_own) *selection_of(asked) = std::move(share);
      parts.push_back({{group, roster, std::move(asked), groups_known, life_}});
    };
    std::vector<SensorId> share;
    if (wanted || !is_own) share = std::move(shares.sensors[group]);
    if (auto whole = take_whole(share, whole_plan); !whole.empty()) add(std::move(whole));
    add(std::move(share));
  }
  return parts;
}

std::vector<SensorId> Placement::moved_among(const Selection& sensors) const {
  if (!sensors) return {moved_.begin(), moved_.end()};
  std::vector<SensorId> found;
  std::ranges::copy_if(*sensors, std::back_inserter(found),
                       [this](SensorId sensor) { return moved_.contains(sensor); });
  return found;
}

bool Placement::all_were_asked(SensorId sensor, const Parts& parts, const Classes& classes) const {
  const auto asks = [&](const Part& part) { return asks_for(part, sensor); };
  const Selection* selection = selection_of(parts.front().question.query);
  return selection == nullptr || !*selection ||
         std::ranges::all_of(rosters_, [&](const auto& each) {
           return is_outside(each.first, classes) ||
                  std::ranges::any_of(parts_of(parts, each.first), asks);
         });
}

bool Placement::confirm_resting(const Parts& parts, std::span<const std::size_t> recalled) {
  return resting_.confirm(parts, recalled, labels_version_, [this](SensorId sensor) {
    const Groups* groups = groups_of(sensor);
    return groups != nullptr ? std::optional(groups->front()) : std::nullopt;
  });
}

bool Placement::confirm(const Parts& parts, const Classes& classes, const Reach& reach) {
  bool whole = true;
  for (const Part& part : parts) {
    for (const GroupId group : part.answer.groups) {
      rosters_.try_emplace(group);
      whole = whole && (is_outside(group, classes) || !parts_of(parts, group).empty());
    }
    if (!part.answer.groups.empty()) {
      std::uint32_t& listed = listed_[part.question.group];
      listed = std::max<std::uint32_t>(listed, part.answer.groups.size());
    }
    labels_version_ = std::max(labels_version_, part.answer.content.labels_version);
    note_shown(part.question.group, part.answer.content.labels_version, labels_shown_);
    omissions_version_ = std::max(omissions_version_, part.answer.content.omissions_version);
    for (const MovedSensor& move : part.answer.content.moves) {
      if (revision_of(part.question.query)) moved_.insert(move.sensor);
      if (reach.roll && reach.roll->is_other(move.sensor) && !is_outside(move.group, classes) &&
          std::ranges::count(*groups_of(move.sensor), move.group) == 0) {
        place(move.sensor, move.group);  // That group was not asked to omit it.
        whole = false;
      }
      const auto has_it = [&](const Part& there) { return asks_for(there, move.sensor); };
      if (std::ranges::any_of(parts_of(parts, move.group), has_it)) continue;
      // A sensor that has left the classes may have come back to any of their groups.
      if (is_outside(move.group, classes) &&
          !std::ranges::binary_search(reach.sought, move.sensor) &&
          all_were_asked(move.sensor, parts, classes))
        continue;
      whole = false;
      rosters_.try_emplace(move.group);
      if (groups_of(move.sensor) != nullptr) place(move.sensor, move.group);
    }
  }
  if (!whole || classes.empty() || classes.with_departed) return whole;
  const std::vector<Departure> missed = missed_departures(
      parts, reach.roll.get(), [&](GroupId group) { return is_outside(group, classes); });
  for (const Departure& departure : missed) departures_[classes.names].add(departure);
  return missed.empty();
}

}  // namespace freezeframe::reads
