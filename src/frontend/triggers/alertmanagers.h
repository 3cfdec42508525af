// Posts one alarm's notices to version 2 of Alertmanager's API.
#pragma once

#include "frontend/triggers/alarm_board.h"
#include "runtime/object_stores/http_client.h"

namespace freezeframe::triggers {

struct AlertmanagerUrl {
  runtime::HttpServer server;
  std::string path;  // Of the page that takes alerts.
};

// That of the Alertmanager itself, or of that page. Fails with `usage`.
Result<AlertmanagerUrl> parse_alertmanager_url(std::string_view url);

class Alertmanagers {
 public:
  // The rule must have passed its check.
  Alertmanagers(AlarmRule rule, std::string trigger, std::string dataset);

  // Blocks, and posts to all of them side by side. True if each notice was taken by at least one.
  bool post(std::span<const AlarmNotice> notices);

  // Why one did not take the last post. Empty if all did.
  const std::string& trouble() const { return trouble_; }

 private:
  struct Target {
    AlertmanagerUrl url;
    std::unique_ptr<runtime::HttpClient> client;

    Result<> post(const std::string& body) const;
  };

  std::string body_of(std::span<const AlarmNotice> notices) const;

  AlarmRule rule_;
  std::string trigger_;
  std::string dataset_;
  std::vector<Target> targets_;
  std::string trouble_;
};

}  // namespace freezeframe::triggers
