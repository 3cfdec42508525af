// Follows one trigger's condition, on a thread of its own, and tells the directory of its firings.
#pragma once

#include <thread>

#include "admin/admin.h"
#include "freezeframe/reader.h"

namespace freezeframe::triggers {

// What the watchers of one dataset share. Thread-safe.
class Connection {
 public:
  Connection(std::string cluster_file, std::string name, Life its_life)
      : dataset(std::move(name)), life(its_life), cluster_file_(std::move(cluster_file)) {}

  // Once it has succeeded, `reader` and `admin` are there for good.
  Result<> open();

  const std::string dataset;
  const Life life;
  std::unique_ptr<Reader> reader;
  std::unique_ptr<Admin> admin;

 private:
  std::string cluster_file_;
  std::mutex mutex_;
};

class Watcher {
 public:
  // It notes in that file how far it has got.
  Watcher(std::shared_ptr<Connection> connection, Trigger trigger, std::filesystem::path file);

  void request_stop() { thread_.request_stop(); }

  // Its trigger is gone. Waits for the thread, and removes the file.
  void end();

  std::string trouble() const;  // Why it may miss firings. Empty if nothing is wrong.

 private:
  void run(const std::stop_token& stop);
  Result<> check_more();
  void start_at(Instant position);
  void add(const Event& event);
  Result<> tell_directory();
  void set_trouble(const std::string& why);

  std::shared_ptr<Connection> connection_;
  const Trigger trigger_;
  const ReadOptions options_;
  std::filesystem::path file_;

  std::unique_ptr<EventStream> stream_;
  bool has_read_ = false;
  bool is_behind_ = false;
  Duration lead_{};
  std::vector<NoteFirings::Burst> bursts_;  // That the directory has yet to hear of.
  Uptime tell_at_ = long_ago;
  Uptime save_at_ = long_ago;
  std::string lapse_;  // The last span that expired before it was checked.

  mutable std::mutex mutex_;
  std::string trouble_;
  std::jthread thread_;
};

}  // namespace freezeframe::triggers
