// Posts one alarm's notices to version 2 of Alertmanager's API.
#pragma once

#include "frontend/triggers/alarm_rule.h"
#include "frontend/triggers/outbox.h"
#include "runtime/object_stores/http_client.h"

namespace freezeframe::triggers {

struct AlertmanagerUrl {
  runtime::HttpServer server;
  std::string path;  // Of the page that takes alerts.
};

// That of the Alertmanager itself, or of that page. Fails with `usage`.
Result<AlertmanagerUrl> parse_alertmanager_url(std::string_view url);

// The rule must have passed its check.
std::vector<std::unique_ptr<Recipient>> alertmanagers_of(const AlarmRule& rule,
                                                         const std::string& trigger,
                                                         const std::string& dataset);

}  // namespace freezeframe::triggers
