#include "directory/triggers.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <tuple>

#include "base/fail.h"
#include "directory/decide.h"
#include "directory/hold_margins.h"
#include "directory/names.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t triggers_max = 32;
constexpr std::size_t texts_max = 100;

// The rest of a dataset's 1,000 are left for its operators.
constexpr std::size_t all_holds_max = 800;

// Further ones are joined to the last.
constexpr std::size_t missed_max = 100;

constexpr Duration looks_back_max = std::chrono::days(366);

Duration held_by(const Trigger& trigger, const DatasetHead& dataset) {
  Duration held{};
  for (const EventHold& hold : dataset.holds) {
    if (hold.trigger == trigger.id) held += hold.span_to() - hold.span_from();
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
  return {};
}

// Makes or lengthens the hold for those firings, as far as there is room. Null if there is none.
EventHold* hold_for(const Trigger& trigger, Instant first, const NoteFirings& note,
                    DatasetHead& head) {
  const Duration room = std::max(trigger_held_max - held_by(trigger, head), Duration());
  // A span leaves out its start.
  const Instant from = first - std::max(trigger.before, Duration(1));
  const Instant to = note.burst.last + trigger.after;
  const auto met = std::find_if(head.holds.rbegin(), head.holds.rend(), [&](const EventHold& each) {
    return each.trigger == trigger.id && each.span_to() >= from && each.span_from() <= to;
  });
  EventHold* hold = met != head.holds.rend() ? &*met : nullptr;
  if (hold == nullptr) {
    if (is_full(trigger, head)) return nullptr;
    hold = &head.holds.emplace_back(
        EventHold{++head.holds_made, from, from, "trigger " + trigger.name, trigger.id});
  }
  const Hold kept{hold->from, hold->to};
  Hold span{hold->span_from(), hold->span_to()};
  const Duration earlier = span.from - std::clamp(from, span.from - room, span.from);
  span = {span.from - earlier, std::clamp(to, span.to, span.to + room - earlier)};
  const Duration looks_back = std::clamp(note.looks_back, Duration(), trigger_held_max);
  set_span(*hold, span, std::max(hold->lead, lead_for(looks_back)));
  if (kept != Hold{hold->from, hold->to} || hold->firings == 0) ++head.settings_version;
  return hold;
}

// Those past that instant which are not logged yet.
std::vector<Firing> unlogged(std::vector<Firing> firings, Instant after, const Trigger& trigger,
                             const Dataset& dataset) {
  std::multiset<std::tuple<Instant, SensorId, std::string_view>> logged;
  // Only such triggers have firings that are logged apart from their progress.
  if (!dataset.classes.empty() || !trigger.filter.globs.empty() || trigger.with_late) {
    for (const Firing& each : dataset.firings) {
      if (each.trigger == trigger.id && each.stamp > after)
        logged.emplace(each.stamp, each.sensor, each.channel);
    }
  }
  std::erase_if(firings, [&](const Firing& each) {
    return each.stamp <= after || !logged.extract({each.stamp, each.sensor, each.channel}).empty();
  });
  return firings;
}

// What is held ahead of its progress may take half its room. The rest is for the other classes.
bool leaves_room(const Trigger& trigger, const DatasetHead& head) {
  DatasetHead doubled{.holds = head.holds};
  for (EventHold hold : head.holds) {
    hold.from = std::max(hold.span_from(), trigger.noted_through) - hold.lead;
    if (hold.trigger == trigger.id && hold.span_from() < hold.span_to())
      doubled.holds.push_back(std::move(hold));
  }
  return !is_full(trigger, doubled);
}

void note_missed(MissedSpan span, Trigger& trigger) {
  if (span.after >= span.through) return;
  const auto last = std::ranges::find(trigger.missed.rbegin(), trigger.missed.rend(), span.cause,
                                      &MissedSpan::cause);
  if (last == trigger.missed.rend() ||
      (last->through < span.after && trigger.missed.size() < missed_max))
    return trigger.missed.push_back(span);
  last->after = std::min(last->after, span.after);
  last->through = std::max(last->through, span.through);
}

Result<Edits> progress_edits(DatasetHead head, std::span<const NoteFirings::Progress> progress) {
  bool is_news = false;
  for (const auto& [id, through, looks_back, missed, raised] : progress) {
    const auto trigger = std::ranges::find(head.triggers, id, &Trigger::id);
    if (trigger == head.triggers.end() || through <= trigger->noted_through) continue;
    if (through >= end_of_time) return fail(ErrorCode::invalid, "a trigger's progress has no end");
    for (const Hold& span : missed)
      note_missed({std::max(span.from, trigger->noted_through), std::min(span.to, through)},
                  *trigger);
    for (const LostSpan& span : head.lost)
      note_missed({std::max(span.after, trigger->noted_through), std::min(span.through, through),
                   MissedSpan::Cause::restored},
                  *trigger);
    for (const LostSpan& span : head.given_up)
      note_missed({std::max(span.after, trigger->noted_through), std::min(span.through, through),
                   MissedSpan::Cause::given_up},
                  *trigger);
    std::ranges::sort(trigger->missed, {}, &MissedSpan::after);
    if (raised) {
      std::size_t bytes = 0;
      for (const Firing& each : *raised) {
        bytes += size_in_the_log(each);
        if (bytes > raised_bytes_max || each.stamp <= beginning_of_time || each.stamp > through)
          return fail(ErrorCode::invalid, "an alarm's raisings are too many, or out of order");
      }
      trigger->raised = *raised;
      trigger->raised_at = through;
    }
    trigger->noted_through = through;
    trigger->looks_back = std::clamp(looks_back, Duration(), looks_back_max);
    is_news = true;
  }
  return is_news ? with_new_settings(std::move(head)) : Edits();
}

}  // namespace

// The further second is for the last good value of an expression, and for a hold's usual lead.
Instant unchecked_from(const DatasetHead& dataset) {
  Instant from = end_of_time;
  for (const Trigger& each : dataset.triggers)
    from = std::min(
        from, each.noted_through -
                  std::max(each.before + lead_for(each.looks_back) - hold_lead, each.looks_back) -
                  std::chrono::seconds(1));
  return std::max(from, beginning_of_time);
}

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
  Trigger& added = head.triggers.emplace_back(change.trigger);
  added.id = ++head.triggers_made;
  added.looks_back = {};
  added.missed.clear();
  added.raised.clear();
  added.raised_at = beginning_of_time;
  return with_new_settings(std::move(head));
}

Result<Edits> trigger_edits(const Dataset& dataset, const DropTrigger& change) {
  DatasetHead head = static_cast<const DatasetHead&>(dataset);
  if (std::erase_if(head.triggers, [&](const Trigger& each) { return each.name == change.name; }) ==
      0)
    return fail(ErrorCode::not_found, "'{}' has no trigger '{}'; see `trigger list`", head.name,
                change.name);
  return with_new_settings(std::move(head));
}

Result<Edits> trigger_edits(const Dataset& dataset, const NoteFirings& change) {
  if (change.life != dataset.life) return Edits();
  const bool is_ahead = change.ahead_of != 0;
  const bool is_late = change.late_of != 0;
  const std::uint32_t id = is_late ? change.late_of : is_ahead ? change.ahead_of : change.trigger;
  if (id == 0) return progress_edits(dataset, change.progress);
  PutDataset put{static_cast<const DatasetHead&>(dataset)};
  const auto trigger = std::ranges::find(put.head.triggers, id, &Trigger::id);
  if (trigger == put.head.triggers.end()) return Edits();
  const auto& [firings, last] = change.burst;
  if (firings.empty() || firings.front().stamp <= beginning_of_time ||
      firings.front().stamp > last || last >= end_of_time)
    return fail(ErrorCode::invalid, "the firings are out of order");
  if ((is_late ? change.logged : last) <= trigger->noted_through) return Edits();
  const Instant noted = is_late ? beginning_of_time : trigger->noted_through;
  const std::vector<Firing> fresh = unlogged(firings, noted, *trigger, dataset);
  // An operator may have dropped their hold since.
  if (fresh.empty() && firings.back().stamp == last && change.progress.empty()) return Edits();
  if (!is_ahead && !is_late) trigger->noted_through = last;
  const auto first = std::ranges::upper_bound(firings, noted, {}, &Firing::stamp);
  EventHold* hold =
      hold_for(*trigger, first != firings.end() ? std::clamp(first->stamp, noted, last) : noted,
               change, put.head);
  if (hold == nullptr || (is_ahead && !leaves_room(*trigger, put.head))) return Edits();
  for (const NoteFirings::Progress& each : change.progress) {
    for (const Hold& span : each.missed)
      note_missed({std::max(span.from, hold->span_from()), std::min(span.to, last)}, *trigger);
  }
  for (Firing firing : fresh) {
    if (firing.stamp <= hold->span_from() || firing.stamp > hold->span_to() ||
        hold->firings == hold_firings_max)
      continue;
    ++hold->firings;
    firing.trigger = trigger->id;
    firing.hold = hold->id;
    put.new_firings.push_back(std::move(firing));
  }
  const bool is_news = !put.new_firings.empty() || (!is_ahead && !change.progress.empty()) ||
                       put.head.settings_version != dataset.settings_version;
  return is_news ? Edits{std::move(put)} : Edits();
}

}  // namespace freezeframe::directory
