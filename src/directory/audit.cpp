#include "directory/audit.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.h"
#include "directory/health.h"

namespace freezeframe::directory {
namespace {

std::string text_of(const std::vector<Tag>& tags) {
  std::string text;
  for (const auto& [key, value] : tags) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", key, value);
  }
  return text;
}

std::string text_of(const Installation& installation) {
  if (installation == Installation{}) return {};
  return fmt::format("{}, {}, {} Hz", installation.station, installation.device,
                     installation.nominal_hertz);
}

std::string text_of(double rate) { return rate == 0 ? "none" : fmt::format("{}", rate); }

std::string text_of(const std::vector<NodeId>& roster) {
  std::string text = "nodes";
  for (const NodeId node : roster) text += fmt::format(" {}", raw(node));
  return text;
}

std::string text_of(const std::optional<Group::Replacement>& replacement) {
  if (!replacement) return {};
  constexpr std::array causes{"dead", "asked for", "to spread the copies", "drained"};
  const std::size_t cause = raw(replacement->cause);
  return fmt::format("node {} by node {} ({})", raw(replacement->leaving),
                     raw(replacement->joining), cause < causes.size() ? causes.at(cause) : "?");
}

class Auditor {
 public:
  explicit Auditor(AuditWords show) : show_(show) {}

  Result<> take(Entry entry) {
    made_ = {entry.time ? entry.time : entry.own_time, std::move(entry.author)};
    for (const GroupId id : entry.recovered) {
      const Group* group = catalog_.find(id);
      made_.dataset = group != nullptr ? group->dataset : "";
      made_.subject = describe_group(id);
      add("recovery", "", "forced, by trusting its disks");
    }
    for (const NoteCredentials::Credential& each : entry.credentials) note(each);
    for (Edit& edit : entry.edits) {
      if (const auto* put = std::get_if<PutNodes>(&edit)) note(*put);
      if (const auto* put = std::get_if<PutGroup>(&edit)) note(put->group);
      if (const auto* put = std::get_if<PutDataset>(&edit)) note(put->head);
      if (const auto* put = std::get_if<PutSensor>(&edit)) note(*put);
      if (const auto* set = std::get_if<SetRestoring>(&edit)) {
        made_.dataset = made_.subject = "";
        add("restore", "", set->restore != 0 ? "begun" : "ended");
      }
      TRY(apply_entry({.edits{std::move(edit)}}, catalog_));
    }
    std::erase_if(unfixed_, [this](const Unfixed& each) {
      AuditEvent& event = events_[each.event];
      const Dataset* dataset = catalog_.find(event.dataset);
      if (dataset != nullptr) event.in_force_after = dataset->label_changes[each.change].after;
      return dataset == nullptr || event.in_force_after;
    });
    return {};
  }

  std::vector<AuditEvent> finish() { return std::move(events_); }

 private:
  struct Unfixed {
    std::size_t event = 0;
    std::size_t change = 0;  // Among its dataset's.
  };

  void add(std::string what, std::string before, std::string after) {
    if (before == after) return;
    AuditEvent& event = events_.emplace_back(made_);
    event.what = std::move(what);
    event.before = std::move(before);
    event.after = std::move(after);
  }

  // These three concern the cluster's machines and users, and no dataset's answers.
  void note(const NoteCredentials::Credential& credential) {
    made_.dataset.clear();
    made_.subject = credential.name;
    add("credential", "",
        fmt::format("{} as {}, serial {}", credential.revoked ? "revoked" : "issued",
                    credential.role, credential.serial));
  }

  void note(const PutNodes& put) {
    made_.dataset.clear();
    const auto state = [](bool drained) { return drained ? "drained" : "in service"; };
    for (const PutNodes::Node& node : put.nodes) {
      made_.subject = fmt::format("node {}", raw(node.id));
      if (node.drained)
        add("drain", state(catalog_.drained.contains(node.id)), state(*node.drained));
    }
  }

  void note(const Group& group) {
    const Group* old = catalog_.find(group.id);
    if (old == nullptr) return;
    made_.dataset.clear();
    made_.subject = describe_group(group.id);
    if (group.removed && !old->removed) add("group", "", "removed from " + group.dataset);
    add("roster", text_of(old->roster), text_of(group.roster));
    if (old->roster == group.roster)
      add("replacement", text_of(old->replacement), text_of(group.replacement));
  }

  void note(const PutSensor& put) {
    const Dataset* dataset = catalog_.find(put.dataset);
    const Sensor* sensor = dataset != nullptr ? dataset->find(put.id) : nullptr;
    if (sensor == nullptr) return;
    made_.dataset = put.dataset;
    made_.subject = sensor->name;
    const std::size_t before_class = events_.size();
    add("class", std::string(dataset->class_of(sensor->group)),
        std::string(dataset->class_of(put.facts.group)));
    const std::size_t first =
        put.timing && put.timing->changes_class ? before_class : events_.size();
    const auto state = [](bool retired) { return retired ? "retired" : "in service"; };
    add("name", sensor->name, put.facts.name);
    add("tags", text_of(sensor->tags), text_of(put.facts.tags));
    add("rate", text_of(sensor->timing.rate), text_of(put.facts.timing.rate));
    add("installation", text_of(sensor->installation), text_of(put.facts.installation));
    add("service", state(sensor->retired), state(put.facts.retired));
    for (std::size_t event = first; put.timing && event < events_.size(); ++event) {
      unfixed_.push_back({event, dataset->label_changes.size()});
    }
  }

  void note(const DatasetHead& head) {
    made_.dataset = head.name;
    made_.subject.clear();
    const auto retention = [this](const DatasetHead& each) {
      return each.retention ? show_.duration(*each.retention) : "forever";
    };
    const DatasetHead* old = catalog_.find(head.name);
    if (old == nullptr) {
      add("dataset", "", "created");
      if (head.retention) add("retention", "", retention(head));
      add("tier", "", head.tier);
      return;
    }
    if (head.state == Dataset::State::dropped) return add("dataset", "", "dropped");
    if (head.state == Dataset::State::finishing && old->state != head.state) {
      add("dataset", "", "finished");
    }
    add("retention", retention(*old), retention(head));
    add("tier", old->tier, head.tier);
    const auto local_retention = [this](const DatasetHead& each) {
      return each.local_retention ? show_.duration(*each.local_retention) : "forever";
    };
    add("local_retention", local_retention(*old), local_retention(head));
    const auto limit = [this](std::optional<Duration> span, const char* word) {
      return span ? show_.duration(*span) : word;
    };
    add("rollup", limit(old->rollup, "none"), limit(head.rollup, "none"));
    add("rollup_retention", limit(old->rollup_retention, "forever"),
        limit(head.rollup_retention, "forever"));
    add("lateness", show_.duration(old->lateness), show_.duration(head.lateness));
    add("max_skew", show_.duration(old->max_skew), show_.duration(head.max_skew));
    const auto frontier = [](bool majority) { return majority ? "majority" : "all"; };
    add("frontier", frontier(old->majority_frontier), frontier(head.majority_frontier));
    const auto policy = [](bool trusts) { return trusts ? "trust" : "wait"; };
    add("after_power_loss", policy(old->trusts_disks), policy(head.trusts_disks));
    const auto read_classes = [](const DatasetHead& each) {
      return each.read_classes.empty() ? "all" : fmt::to_string(fmt::join(each.read_classes, ","));
    };
    add("read_classes", read_classes(*old), read_classes(head));
    for (const Trigger& trigger : old->triggers) {
      if (std::ranges::count(head.triggers, trigger.id, &Trigger::id) == 0) note(trigger, false);
    }
    for (const Trigger& trigger : head.triggers) {
      if (trigger.id > old->triggers_made) note(trigger, true);
      note_missed(trigger, *old);
    }
    for (const LatenessClass& each : head.classes) note(each, *old);
    for (const EventHold& hold : old->holds) {
      if (std::ranges::count(head.holds, hold.id, &EventHold::id) == 0) note(hold, false);
    }
    for (const EventHold& hold : head.holds) {
      if (hold.id > old->holds_made) note(hold, true);
    }
  }

  void note(const Trigger& trigger, bool added) {
    made_.subject = trigger.name;
    add("trigger", added ? "" : trigger.condition, added ? trigger.condition : "");
  }

  void note_missed(const Trigger& trigger, const DatasetHead& old) {
    const auto before = std::ranges::find(old.triggers, trigger.id, &Trigger::id);
    for (const auto& [after, through, cause] : trigger.missed) {
      if (before == old.triggers.end() || through <= before->noted_through) continue;
      made_.subject = trigger.name;
      add("missed", "",
          fmt::format("{} to {}", show_.instant(std::max(after, before->noted_through)),
                      show_.instant(through)));
    }
  }

  void note(const LatenessClass& now, const DatasetHead& old) {
    made_.subject = "class " + now.name;
    if (const Result<Duration> before = old.lateness_of_class(now.name)) {
      add("lateness", show_.duration(*before), show_.duration(now.lateness));
    } else {
      add("class", "", "created, with a lateness of " + show_.duration(now.lateness));
    }
    made_.subject.clear();
  }

  void note(const EventHold& hold, bool added) {
    made_.subject = fmt::format("hold {}", hold.id);
    const std::string text = fmt::format("{} to {}: {}", show_.instant(hold.span_from()),
                                         show_.instant(hold.span_to()), hold.why);
    add("hold", added ? "" : text, added ? text : "");
  }

  AuditWords show_;
  Catalog catalog_;
  AuditEvent made_;  // What the next events have in common.
  std::vector<AuditEvent> events_;
  std::vector<Unfixed> unfixed_;
};

}  // namespace

Result<std::vector<AuditEvent>> audit_of(std::span<const SharedBytes> entries, AuditWords show) {
  Auditor auditor(show);
  for (const SharedBytes& entry : entries) TRY(auditor.take(TRY(deserialize<Entry>(entry.span()))));
  return auditor.finish();
}

}  // namespace freezeframe::directory
