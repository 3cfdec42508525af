#include "frontend/triggers/watchers.h"

#include <fmt/ranges.h>

#include <csignal>

#include "client/read_options.h"
#include "directory/triggers.h"
#include "frontend/triggers/timing.h"
#include "text/time_text.h"

namespace freezeframe::triggers {
namespace {

std::vector<std::string> faults_of(const Trigger& trigger, const DatasetHead& dataset) {
  std::vector<std::string> faults;
  if (directory::is_full(trigger, dataset))
    faults.emplace_back(
        "it holds all that it may, so its firings are no longer kept: drop holds, or the trigger");
  const auto last = std::ranges::find(trigger.missed.rbegin(), trigger.missed.rend(),
                                      MissedSpan::Cause::expired, &MissedSpan::cause);
  if (last != trigger.missed.rend())
    faults.push_back(
        fmt::format("{} to {} expired before it was checked or held: see `trigger list`, and "
                    "replace the trigger to end this warning",
                    format_instant(last->after), format_instant(last->through)));
  return faults;
}

}  // namespace

// The thread starts here, so that it and its own do not inherit the node's core and priority. It
// leaves all signals to the node.
Watchers::Watchers(std::string cluster_file, std::filesystem::path folder)
    : cluster_file_(std::move(cluster_file)), folder_(std::move(folder)) {
  reads::show_no_clock();
  sigset_t all;
  sigset_t former;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &former);
  thread_ = std::jthread(std::bind_front(&Watchers::run, this));
  pthread_sigmask(SIG_SETMASK, &former, nullptr);
}

Watchers::~Watchers() {
  thread_ = {};
  for (const auto& [key, state] : states_) state.watcher->request_stop();
  for (const auto& watcher : ending_) watcher->request_stop();
}

Hooks Watchers::hooks() {
  Hooks hooks;
  hooks.on_catalog = std::bind_front(&Watchers::take_catalog, this);
  hooks.alarms = [this] { return alarms(); };
  hooks.metrics = [this](Metrics& page) {
    page.gauge("triggers_failing",
               "Triggers that are full, have missed a span, or that this node cannot wholly check",
               static_cast<double>(alarms().size()));
  };
  return hooks;
}

// On the node's thread, which must not wait.
void Watchers::take_catalog(CatalogPtr catalog) {
  const std::lock_guard lock(mutex_);
  if (catalog == latest_) return;
  latest_ = std::move(catalog);
  changed_.notify_one();
}

void Watchers::run(const std::stop_token& stop) {
  const Catalog none;
  CatalogPtr matched;
  std::unique_lock lock(mutex_);
  const auto has_changed = [&] { return latest_ != matched; };
  for (bool all_run = true;;) {
    all_run ? changed_.wait(lock, stop, has_changed)
            : changed_.wait_for(lock, stop, timing::check_every, has_changed);
    if (stop.stop_requested()) return;
    const CatalogPtr latest = latest_;
    lock.unlock();
    if (std::exchange(matched, latest) != latest) match_watchers(matched ? *matched : none);
    all_run = true;
    for (const auto& [key, state] : states_) all_run = state.watcher->start() && all_run;
    lock.lock();
  }
}

void Watchers::match_watchers(const Catalog& catalog) {
  decltype(states_) states;
  std::erase_if(connections_, [](const auto& each) { return each.second.expired(); });
  for (const auto& [name, dataset] : catalog.datasets) {
    for (const Trigger& trigger : dataset.triggers) {
      const std::pair key(dataset.life, trigger.id);
      State& state = states[key] = {name, trigger.name, faults_of(trigger, dataset)};
      if (states_.contains(key)) {
        state.watcher = states_.at(key).watcher;
        continue;
      }
      auto connection = connections_[dataset.life].lock();
      if (!connection)
        connections_[dataset.life] = connection =
            std::make_shared<Connection>(cluster_file_, name, dataset.life);
      state.watcher = std::make_shared<Watcher>(
          connection, trigger,
          folder_ / fmt::format("trigger-{:016x}-{}", raw(dataset.life), trigger.id));
    }
  }
  std::unique_lock lock(mutex_);
  states.swap(states_);
  lock.unlock();
  for (const auto& [key, former] : states) {
    if (!states_.contains(key)) ending_.emplace_back(former.watcher)->end(catalog.version > 0);
  }
  std::erase_if(ending_, [](const auto& watcher) { return watcher->has_ended(); });
}

std::vector<std::string> Watchers::alarms() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> alarms;
  for (const auto& [key, state] : states_) {
    std::vector<std::string> faults = state.faults;
    if (std::string trouble = state.watcher->trouble(); !trouble.empty())
      faults.push_back(std::move(trouble));
    if (!faults.empty())
      alarms.push_back(fmt::format("trigger '{}' of '{}': {}", state.trigger, state.dataset,
                                   fmt::join(faults, "; ")));
  }
  return alarms;
}

}  // namespace freezeframe::triggers
