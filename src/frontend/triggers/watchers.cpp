#include "frontend/triggers/watchers.h"

#include <fmt/ranges.h>

#include <csignal>

#include "base/codec.h"
#include "client/read_options.h"
#include "directory/triggers.h"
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
}

Hooks Watchers::hooks() {
  Hooks hooks;
  hooks.on_directory_entries = std::bind_front(&Watchers::take_entries, this);
  hooks.alarms = [this] { return alarms(); };
  hooks.metrics = [this](Metrics& page) {
    page.gauge("triggers_failing",
               "Triggers that are full, have missed a span, or that this node cannot wholly check",
               static_cast<double>(alarms().size()));
  };
  return hooks;
}

// On the node's thread, which must not wait.
void Watchers::take_entries(std::span<const SharedBytes> entries) {
  const std::lock_guard lock(mutex_);
  if (entries.size() == taken_) return;
  if (entries.size() < taken_) {
    starts_again_ = true;
    unread_.clear();
    taken_ = 0;
  }
  std::ranges::copy(entries.subspan(std::exchange(taken_, entries.size())),
                    std::back_inserter(unread_));
  changed_.notify_one();
}

void Watchers::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return starts_again_ || !unread_.empty(); })) {
    const bool starts_again = std::exchange(starts_again_, false);
    const std::vector<SharedBytes> entries = std::exchange(unread_, {});
    lock.unlock();
    if (starts_again) datasets_.clear();
    for (const SharedBytes& entry : entries) apply(chains_.unpack(entry).value_or(SharedBytes()));
    match_watchers();
    lock.lock();
  }
}

void Watchers::apply(const SharedBytes& bytes) {
  const directory::Entry entry =
      deserialize<directory::Entry>(bytes.span()).value_or(directory::Entry());
  for (const directory::Edit& edit : entry.edits) {
    const auto* put = std::get_if<directory::PutDataset>(&edit);
    if (put == nullptr) continue;
    datasets_.try_emplace(put->head.name, Known{Life{raw(entry.request)}}).first->second.head =
        put->head;
    if (put->head.state == Dataset::State::dropped) datasets_.erase(put->head.name);
  }
}

void Watchers::match_watchers() {
  decltype(states_) states;
  for (auto& [name, dataset] : datasets_) {
    for (const Trigger& trigger : dataset.head.triggers) {
      const std::pair key(dataset.life, trigger.id);
      State& state = states[key] = {name, trigger.name, faults_of(trigger, dataset.head)};
      if (states_.contains(key)) {
        state.watcher = states_.at(key).watcher;
        continue;
      }
      auto connection = dataset.connection.lock();
      if (!connection)
        dataset.connection = connection =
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
    if (!states_.contains(key)) former.watcher->end();
  }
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
