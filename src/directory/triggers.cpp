#include "directory/triggers.h"

#include <algorithm>

#include "base/fail.h"
#include "directory/names.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t triggers_max = 32;
constexpr std::size_t texts_max = 100;

// The rest of a dataset's 1,000 are left for its operators.
constexpr std::size_t all_holds_max = 800;

// From a firing until its hold is in force, at best.
constexpr Duration time_to_hold = std::chrono::seconds(1);

Duration held_by(const Trigger& trigger, const DatasetHead& dataset) {
  Duration held{};
  for (const EventHold& hold : dataset.holds) {
    if (hold.trigger == trigger.id) held += hold.to - hold.from;
  }
  return held;
}

Result<> check_trigger(const Trigger& trigger, const DatasetHead& dataset) {
  TRY(check_text("a trigger's name", trigger.name));
  TRY(check_text("a condition", trigger.condition));
  std::vector<std::string> texts = trigger.derive;
  texts.insert(texts.end(), trigger.filter.globs.begin(), trigger.filter.globs.end());
  texts.insert(texts.end(), trigger.classes.begin(), trigger.classes.end());
  for (const Tag& tag : trigger.filter.tags) texts.push_back(tag.key + tag.value);
  if (texts.size() > texts_max)
    return fail(ErrorCode::usage, "a trigger may have {} globs, tags, classes and derived channels",
                texts_max);
  for (const std::string& text : texts) TRY(check_text("a glob, tag or derived channel", text));
  for (const std::string& name : trigger.classes) TRY(dataset.lateness_of_class(name));
  const auto [shorter, longer] = std::minmax(trigger.before, trigger.after);
  if (shorter < Duration() || longer > trigger_held_max / 2)
    return fail(ErrorCode::usage,
                "a trigger holds from 0 to 30 minutes before a firing, and the same after it");
  if (trigger.noted_through <= beginning_of_time || trigger.noted_through >= end_of_time)
    return fail(ErrorCode::usage, "a trigger must start between the years 1823 and 2116");
  if (dataset.retention && trigger.before + time_to_hold > *dataset.retention)
    return fail(
        ErrorCode::usage,
        "the start of its span would expire before it was held: lengthen the retention of '{}'",
        dataset.name);
  return {};
}

// Makes or lengthens the hold for those firings, as far as there is room. Null if there is none.
EventHold* hold_for(const Trigger& trigger, Instant first, Instant last, DatasetHead& head) {
  const Duration room = trigger_held_max - held_by(trigger, head);
  const Instant from = first - trigger.before;
  const auto latest =
      std::ranges::find(head.holds.rbegin(), head.holds.rend(), trigger.id, &EventHold::trigger);
  EventHold* hold = latest != head.holds.rend() && latest->to >= from ? &*latest : nullptr;
  if (hold == nullptr) {
    if (is_full(trigger, head)) return nullptr;
    hold = &head.holds.emplace_back(
        EventHold{++head.holds_made, from, from, "trigger " + trigger.name, trigger.id});
  }
  const Instant to = std::clamp(last + trigger.after, hold->to, hold->to + room);
  if (std::exchange(hold->to, to) != to || hold->firings == 0) ++head.settings_version;
  return hold;
}

}  // namespace

bool is_full(const Trigger& trigger, const DatasetHead& dataset) {
  return dataset.holds.size() >= all_holds_max ||
         std::cmp_greater_equal(std::ranges::count(dataset.holds, trigger.id, &EventHold::trigger),
                                trigger_holds_max) ||
         held_by(trigger, dataset) + trigger.before + trigger.after > trigger_held_max;
}

Result<Edits> trigger_edits(const Dataset& dataset, const AddTrigger& change) {
  DatasetHead head = static_cast<const DatasetHead&>(dataset);
  TRY(check_trigger(change.trigger, head));
  if (std::ranges::count(head.triggers, change.trigger.name, &Trigger::name) > 0)
    return fail(ErrorCode::invalid, "'{}' has a trigger '{}' already; drop that first", head.name,
                change.trigger.name);
  if (head.triggers.size() >= triggers_max)
    return fail(ErrorCode::invalid, "'{}' has {} triggers, which is the limit", head.name,
                triggers_max);
  head.triggers.emplace_back(change.trigger).id = ++head.triggers_made;
  return Edits{PutDataset{std::move(head)}};
}

Result<Edits> trigger_edits(const Dataset& dataset, const DropTrigger& change) {
  DatasetHead head = static_cast<const DatasetHead&>(dataset);
  if (std::erase_if(head.triggers, [&](const Trigger& each) { return each.name == change.name; }) ==
      0)
    return fail(ErrorCode::not_found, "'{}' has no trigger '{}'; see `trigger list`", head.name,
                change.name);
  return Edits{PutDataset{std::move(head)}};
}

Result<Edits> trigger_edits(const Dataset& dataset, const NoteFirings& change) {
  PutDataset put{static_cast<const DatasetHead&>(dataset)};
  const auto trigger = std::ranges::find(put.head.triggers, change.trigger, &Trigger::id);
  if (change.life != dataset.life || trigger == put.head.triggers.end()) return Edits();
  const auto& [firings, last] = change.burst;
  if (firings.empty() || firings.front().stamp <= beginning_of_time ||
      firings.front().stamp > last || last >= end_of_time)
    return fail(ErrorCode::invalid, "the firings are out of order");
  const Instant noted = std::exchange(trigger->noted_through, last);
  EventHold* hold =
      last > noted ? hold_for(*trigger, firings.front().stamp, last, put.head) : nullptr;
  if (hold == nullptr) return Edits();
  for (Firing firing : firings) {
    if (firing.stamp <= noted || firing.stamp > hold->to || hold->firings == hold_firings_max)
      continue;
    ++hold->firings;
    firing.trigger = trigger->id;
    firing.hold = hold->id;
    put.new_firings.push_back(std::move(firing));
  }
  const bool is_news =
      !put.new_firings.empty() || put.head.settings_version != dataset.settings_version;
  return is_news ? Edits{std::move(put)} : Edits();
}

}  // namespace freezeframe::directory
