#include "story.h"

#include <charconv>
#include <fstream>
#include <sstream>

#include "actors/batch_writer.h"
#include "cluster.h"
#include "directory/health.h"
#include "node/node.h"
#include "world/describe.h"

namespace freezeframe::sim {
namespace {

constexpr GroupId the_group{0};
constexpr Duration expect_within = 5s;
constexpr Duration deny_for = 300ms;

// Plain words in order, and options of the form name=value.
class Line {
 public:
  Line(std::string place, const std::string& text) : place_(std::move(place)) {
    std::istringstream in(text.substr(0, text.find('#')));
    for (std::string word; in >> word;) {
      const std::size_t equals = word.find('=');
      if (equals == std::string::npos) {
        words_.push_back(word);
      } else {
        options_[word.substr(0, equals)] = word.substr(equals + 1);
      }
    }
  }

  const std::string& place() const { return place_; }
  bool empty() const { return words_.empty(); }
  bool done() const { return words_.empty() && options_.empty(); }

  std::string word() {
    REQUIRE(!empty(), "{}: a word is missing", place_);
    std::string first = std::move(words_.front());
    words_.pop_front();
    return first;
  }

  std::optional<std::string> option(const std::string& name) {
    auto found = options_.extract(name);
    return found ? std::optional(std::move(found.mapped())) : std::nullopt;
  }

  std::int64_t number(const std::string& text, std::string_view unit = "") const {
    std::int64_t value = 0;
    const auto parsed = std::from_chars(text.data(), text.data() + text.size(), value);
    REQUIRE(parsed.ec == std::errc() && parsed.ptr == unit, "{}: '{}' should be like 20{}", place_,
            text, unit);
    return value;
  }

  Duration duration(const std::string& text) const { return 1ms * number(text, "ms"); }

  std::optional<Duration> duration_option(const std::string& name) {
    const std::optional<std::string> text = option(name);
    return text ? std::optional(duration(*text)) : std::nullopt;
  }

 private:
  std::string place_;
  std::deque<std::string> words_;
  std::map<std::string, std::string> options_;
};

Cluster::Plan read_plan(Line& line) {
  REQUIRE(line.word() == "cluster", "{}: a story begins with 'cluster'", line.place());
  Cluster::Plan plan{.spot_check_odds = 8};
  plan.nodes = line.number(line.option("nodes").value_or("3"));
  if (line.option("shape") == "tiny") plan.shape = HistoryShape::tiny();
  if (line.option("kind") == "archive") plan.settings.kind = DatasetKind::archive;
  plan.settings.majority_frontier = line.option("frontier") == "majority";
  plan.settings.retention = line.duration_option("retention");
  plan.settings.trusts_disks = line.option("power-loss") == "trust";
  return plan;
}

class Stage {
 public:
  Stage(World& world, const Cluster::Plan& plan) : world_(world), cluster_(world, plan) {}

  void play(Line& line) {
    const std::string verb = line.word();
    if (verb == "run") {
      world_.run_for(line.duration(line.word()));
    } else if (verb == "expect") {
      const Duration limit = line.duration_option("within").value_or(expect_within);
      REQUIRE(world_.run_until(condition(line), limit), "{}: it never came true\n{}", line.place(),
              cluster_.survey());
    } else if (verb == "deny") {
      const Duration span = line.duration_option("for").value_or(deny_for);
      REQUIRE(!world_.run_until(condition(line), span), "{}: it came true\n{}", line.place(),
              cluster_.survey());
    } else if (verb == "run-until-joint") {  // That may last less than a step of `expect`.
      for (const Instant limit = world_.now() + expect_within; !checker().latest().joint;) {
        REQUIRE(world_.now() < limit, "{}: no config is joint\n{}", line.place(),
                cluster_.survey());
        world_.run_for(10us);
      }
    } else if (!play_network(verb, line) && !play_client(verb, line)) {
      do {
        play_process(verb, process(line), line);
      } while (!line.empty());
    }
  }

 private:
  bool play_network(const std::string& verb, Line& line) {
    if (verb == "delay") {
      cluster_.fabric().weather.between_nodes = line.duration(line.word());
      return true;
    }
    if (verb == "heal") {
      cluster_.fabric().lift_all();
      return true;
    }
    if (verb != "drop" && verb != "hold" && verb != "allow") return false;
    const std::string from = line.word();
    const std::string to = line.word();
    const std::string kind = line.empty() ? "" : line.word();
    Fabric::BlockId& id = blocks_[{from, to, kind}];
    REQUIRE(verb != "allow" || id != 0, "{}: that was not blocked", line.place());
    cluster_.fabric().lift(id);
    if (verb == "allow") return true;
    const auto end = [&](const std::string& name) {
      return name == "*" ? nullptr : &find(name, line);
    };
    id = cluster_.fabric().block({end(from), end(to), kind, verb == "hold"});
    return true;
  }

  bool play_client(const std::string& verb, Line& line) {
    if (verb == "writer") {
      add_writer(line);
    } else if (verb == "send") {
      send(line);
    } else if (verb == "stamp") {
      stamp(line);
    } else if (verb == "keep") {
      keep(line);
    } else if (verb == "retain") {
      Settings settings = checker().latest().settings;
      settings.retention = line.duration(line.word());
      cluster_.change_settings(the_group, std::move(settings));
    } else if (verb == "await-revision") {
      Process& self = process(line);
      self.post([&self] { writer_in(self).await_revision(self.now()); });
    } else if (verb == "finish") {
      Process& self = process(line);
      self.post([&self] { writer_in(self).stream().finish(); });
    } else if (verb == "replace") {
      const NodeId leaving = node(line);
      cluster_.replace(the_group, leaving, node(line));
    } else if (verb == "cancel") {
      cluster_.cancel(the_group, node(line));
    } else if (verb == "trust-disks") {
      const Term term = checker().latest().term;
      Amend amend{.trust_disks = true};
      while (!line.empty()) amend.stand_ins.push_back({node(line), node(line)});
      cluster_.amend(the_group, amend, [term](const Config& config) { return config.term > term; });
    } else if (verb == "status") {
      cluster_.watch_status(the_group,
                            [this, at = world_.now()] { return checker().stable() >= at; });
    } else if (verb == "finish-archive") {
      cluster_.amend(the_group, {.finish = true}, &Config::finished);
    } else {
      return false;
    }
    return true;
  }

  void play_process(const std::string& verb, Process& target, Line& line) {
    if (verb == "pause") {
      target.pause();
    } else if (verb == "resume") {
      target.resume();
    } else if (verb == "start") {
      target.start();
    } else if (verb == "kill") {
      target.kill();
    } else if (verb == "stop") {
      target.post([&target] { dynamic_cast<Node&>(*target.machine()).take_leave(target.now()); });
      world_.run_for(2ms);
      target.kill();
    } else if (verb == "power-off") {
      target.kill();
      target.drive().lose_power();
    } else if (verb == "back-up") {
      backups_[target.name()] = target.drive().image();
    } else if (verb == "wipe" || verb == "restore") {
      target.kill();
      target.drive().restore(verb == "wipe" ? Drive::Image() : backups_.at(target.name()));
      cluster_.excuse_disk(target.node().value());
    } else if (verb == "fill" || verb == "free") {
      target.drive().set_full(verb == "fill");
    } else if (verb == "disk") {
      target.job_time_max = line.duration(line.word());
    } else if (verb == "overload") {
      target.time_per_batch = line.duration(line.word());
    } else if (verb == "narrow") {
      cluster_.fabric().narrow(target, static_cast<double>(line.number(line.word(), "%")) / 100);
    } else if (verb == "far") {
      cluster_.fabric().weather.far[&target] = line.duration(line.word());
    } else if (verb == "own-site") {
      const auto label = [&target] {
        dynamic_cast<Node&>(*target.machine()).set_site(target.name());
      };
      label();
      target.on_start = [label, check = target.on_start] {
        check();
        label();
      };
    } else if (verb == "clock") {
      target.clock_error = line.duration(line.word());
    } else {
      stop_with(fmt::format("{}: '{}' means nothing", line.place(), verb));
    }
  }

  void add_writer(Line& line) {
    const std::string name = line.word();
    const auto slot = static_cast<std::uint32_t>(line.number(line.option("slot").value_or("1")));
    const auto blob_size = static_cast<std::size_t>(line.number(line.option("blob").value_or("8")));
    const std::optional<std::string> kind = line.option("kind");
    const BatchWriter::Habits habits{.slot = Slot{slot},
                                     .sensors = {SensorId{2 * slot}, SensorId{2 * slot + 1}},
                                     .grace = line.duration_option("grace").value_or(1h),
                                     .period = line.duration_option("every"),
                                     .standby = line.duration_option("standby"),
                                     .blob_size = blob_size,
                                     .side = kind == "side" || kind == "rival",
                                     .rival = kind == "rival"};
    cluster_
        .add_client(name,
                    [this, habits](Process& self) {
                      return std::make_unique<BatchWriter>(world_, self, checker(), habits);
                    })
        .start();
  }

  void send(Line& line) {
    Process& self = process(line);
    const Duration ahead = line.duration_option("ahead").value_or(0ms);
    self.post([&self, ahead] { writer_in(self).send(self.now().wall + ahead, 3, self.now()); });
    world_.run_for(2ms);
  }

  void stamp(Line& line) {
    Process& self = process(line);
    const Instant at = world_.now() + line.duration_option("ahead").value_or(0ms);
    const std::uint32_t flags = line.option("flag") == "lifted" ? flag::lifted : 0;
    self.post([&self, at, flags] { writer_in(self).send_stamped(at, flags, self.now()); });
  }

  void keep(Line& line) {
    Settings settings = checker().latest().settings;
    const Instant from = world_.now() - line.duration(line.word());
    settings.holds.push_back({from, world_.now() - line.duration(line.word())});
    cluster_.change_settings(the_group, std::move(settings));
  }

  std::function<bool()> condition(Line& line) {
    const std::string what = line.word();
    if (what == "open" || what == "closed") {
      const auto state = what == "open" ? StreamWriter::State::open : StreamWriter::State::closed;
      return [&self = process(line), state] { return writer_in(self).stream().state() == state; };
    }
    if (what == "refused") {
      return [&self = process(line)] { return writer_in(self).stream().trouble().has_value(); };
    }
    if (what == "sees-rival") {
      return [&self = process(line)] {
        const Config* config = writer_in(self).stream().config();
        return config != nullptr && std::ranges::any_of(config->streams, &Stream::of_a_rival);
      };
    }
    if (what == "acked") {
      Process& self = process(line);
      const std::uint64_t count = line.number(line.word());
      return [&self, count] { return writer_in(self).acked() >= count; };
    }
    if (what == "members") {
      return [this, names = line.word()] { return show(checker().epoch().view.members) == names; };
    }
    if (what == "shows-members") {
      return [this, names = line.word()] {
        GroupStatus all;
        for (const NodeId id : checker().latest().roster) {
          if (const auto status = cluster_.status(id, the_group)) all[id] = *status;
        }
        const ReplicaStatus* best = best_informed(all);
        return best != nullptr && show(best->view.members) == names;
      };
    }
    if (what == "epochs") {
      const auto entered = [this, id = node(line)] {
        return cluster_.status(id, the_group).value().epoch_changes;
      };
      return
          [entered, enough = entered() + line.number(line.word())] { return entered() >= enough; };
    }
    if (what == "new-term") {
      return [this, term = checker().latest().term] { return checker().latest().term > term; };
    }
    if (what == "new-epoch") {
      return [this, epoch = checker().epoch()] { return checker().epoch() != epoch; };
    }
    if (what == "roster") {
      return [this, names = line.word()] { return show(checker().latest().replicas()) == names; };
    }
    if (what == "stable") {
      const Instant at = world_.now() + line.duration_option("ahead").value_or(0ms);
      return [this, at] { return checker().stable() >= at; };
    }
    if (what == "revised") {
      return [this, at = world_.now()] { return checker().late_stable() > at; };
    }
    if (what == "keeps") {
      return [this, id = node(line)] { return cluster_.keeps_holds(id, the_group); };
    }
    if (what == "keeps-all") {
      return [this, id = node(line)] {
        if (!cluster_.keeps_holds(id, the_group)) return false;
        const Keeping keeping = cluster_.answering(id, the_group)->history->keeping();
        return keeping.inventory->without_records.empty();
      };
    }
    if (what == "expired") {
      const Instant at = world_.now() - line.duration_option("ago").value_or(0ms);
      return [this, id = node(line), at] {
        const auto subject = cluster_.answering(id, the_group);
        return subject && subject->history->horizon() > at;
      };
    }
    if (what == "failed") {
      return [this, id = node(line)] {
        const std::optional<ReplicaStatus> status = cluster_.status(id, the_group);
        return status && status->role == ReplicaStatus::Role::failed;
      };
    }
    if (what == "verified") {
      return [this, id = node(line)] { return cluster_.answering(id, the_group).has_value(); };
    }
    REQUIRE(what == "whole", "{}: '{}' is no condition", line.place(), what);
    return cluster_.audit(node(line), the_group);
  }

  Process& find(const std::string& name, const Line& line) {
    for (Process* each : cluster_.processes()) {
      if (each->name() == name) return *each;
    }
    stop_with(fmt::format("{}: there is no '{}'", line.place(), name));
  }

  Process& process(Line& line) { return find(line.word(), line); }
  NodeId node(Line& line) { return process(line).node().value(); }
  GroupChecker& checker() { return cluster_.checker(the_group); }
  static BatchWriter& writer_in(Process& self) {
    return dynamic_cast<BatchWriter&>(*self.machine());
  }

  World& world_;
  Cluster cluster_;
  std::map<std::array<std::string, 3>, Fabric::BlockId> blocks_;
  std::map<std::string, Drive::Image> backups_;
};

}  // namespace

void play_story(World& world, const std::string& path) {
  std::ifstream in(path);
  std::optional<Stage> stage;
  int number = 0;
  for (std::string text; std::getline(in, text);) {
    Line line(fmt::format("{}:{}", path, ++number), text);
    if (line.done()) continue;
    world.note("-- {}", text);
    if (stage) {
      stage->play(line);
    } else {
      stage.emplace(world, read_plan(line));
    }
    REQUIRE(line.done(), "{}: some of this line means nothing", line.place());
  }
  REQUIRE(stage, "{}: there is no story in it", path);
}

}  // namespace freezeframe::sim
