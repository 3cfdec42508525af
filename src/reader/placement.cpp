#include "reader/placement.h"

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

}  // namespace

void Placement::add_group(GroupId group, const Nodes& roster) {
  if (std::exchange(rosters_[group], roster) != roster) ++version_;
}

void Placement::place(SensorId sensor, GroupId group) {
  if (raw(sensor) >= groups_by_sensor_.size()) groups_by_sensor_.resize(raw(sensor) + 1UL);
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
  for (const GroupId id : dataset.groups) {
    if (const Group* group = catalog.find(id)) {
      add_group(id, Nodes(group->roster.begin(), group->roster.end()));
    }
  }
}

const Placement::Groups* Placement::groups_of(SensorId sensor) const {
  const bool placed =
      raw(sensor) < groups_by_sensor_.size() && !groups_by_sensor_[raw(sensor)].empty();
  return placed ? &groups_by_sensor_[raw(sensor)] : nullptr;
}

Result<Parts> Placement::plan(Query query) const {
  Selection* selection = selection_of(query);
  const Selection wanted = selection != nullptr ? std::exchange(*selection, {}) : Selection();

  ChannelPlan* plan = wanted ? plan_of(query) : nullptr;
  const ChannelPlan whole_plan = plan != nullptr ? std::move(*plan) : ChannelPlan();

  std::map<GroupId, std::vector<SensorId>> shares;
  bool everywhere = !wanted;
  for (const SensorId sensor : wanted ? std::span(*wanted) : std::span<const SensorId>()) {
    if (const Groups* groups = groups_of(sensor)) {
      for (const GroupId group : *groups) shares[group].push_back(sensor);
    } else {
      for (const auto& [group, roster] : rosters_) shares[group].push_back(sensor);
      everywhere = true;
    }
  }

  auto* picture = std::get_if<PictureQuery>(&query);
  std::map<GroupId, std::vector<Omission>> omissions;
  for (const Omission& each : picture != nullptr ? picture->omissions : std::vector<Omission>()) {
    const Groups* groups = groups_of(each.first);
    CHECK(groups != nullptr, "a sensor is omitted that was never placed");
    for (const GroupId group : *groups) omissions[group].push_back(each);
  }

  Parts parts;
  parts.reserve(wanted ? shares.size() : rosters_.size());
  for (const auto& [group, roster] : rosters_) {
    if (wanted && !shares.contains(group)) continue;
    if (roster.empty()) return fail(ErrorCode::not_found, "group {} is new", raw(group));
    if (!omissions.empty()) picture->omissions = omissions[group];
    const auto add = [&, &group = group, &roster = roster](std::vector<SensorId> share) {
      if (plan != nullptr) *plan = plan_for(whole_plan, share);
      if (wanted) *selection = std::move(share);
      parts.push_back({{group, roster, query, everywhere ? listed_by_anchor_ : UINT32_MAX, life_}});
    };
    std::vector<SensorId> share = wanted ? std::move(shares[group]) : std::vector<SensorId>();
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

bool Placement::confirm(const Parts& parts) {
  bool whole = true;
  for (const Part& part : parts) {
    for (const GroupId group : part.answer.groups) {
      rosters_.try_emplace(group);
      whole = whole && !parts_of(parts, group).empty();
    }
    listed_by_anchor_ = std::max<std::uint32_t>(listed_by_anchor_, part.answer.groups.size());
    labels_version_ = std::max(labels_version_, part.answer.content.labels_version);
    omissions_version_ = std::max(omissions_version_, part.answer.content.omissions_version);
    for (const MovedSensor& move : part.answer.content.moves) {
      if (revision_of(part.question.query)) moved_.insert(move.sensor);
      const auto has_it = [&](const Part& there) { return asks_for(there, move.sensor); };
      if (std::ranges::any_of(parts_of(parts, move.group), has_it)) continue;
      whole = false;
      rosters_.try_emplace(move.group);
      if (groups_of(move.sensor) != nullptr) place(move.sensor, move.group);
    }
  }
  return whole;
}

}  // namespace freezeframe::reads
