// The pages of `freezeframe serve`. docs/http.md describes them.
#pragma once

#include <mutex>

#include "admin/survey.h"
#include "freezeframe/reader.h"
#include "web/query.h"

namespace freezeframe::web {

// Thread-safe.
class Site {
 public:
  // `dataset` is for requests that name none.
  Site(std::unique_ptr<Admin> admin, std::string dataset)
      : admin_(std::move(admin)), dataset_(std::move(dataset)) {}

  Result<> handle(const Request& request, Exchange& exchange);

 private:
  struct Read;

  Result<> route(const Request& request, Exchange& exchange);
  Result<> at(const Request& request, Exchange& exchange);
  Result<> range(const Request& request, Exchange& exchange);
  Result<> summary(const Request& request, Exchange& exchange);
  Result<> status(const Request& request, Exchange& exchange);
  Result<> metrics(Exchange& exchange);

  Result<Read> prepare(Query& query, const std::vector<std::string>& instants);
  Result<std::shared_ptr<Reader>> reader_of(const std::string& dataset);
  Result<std::shared_ptr<const Survey>> recent_survey();

  std::unique_ptr<Admin> admin_;
  std::string dataset_;

  struct OpenReader {
    std::string dataset;
    std::shared_ptr<Reader> reader;
    Uptime names_due;
  };

  std::mutex readers_mutex_;
  std::vector<OpenReader> readers_;  // The last used last.

  std::mutex survey_mutex_;
  Result<std::shared_ptr<const Survey>> survey_;
  Uptime survey_due_ = long_ago;

  std::atomic<std::uint64_t> requests_ = 0;
  std::atomic<std::uint64_t> failures_ = 0;
};

}  // namespace freezeframe::web
