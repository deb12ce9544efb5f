/** Switchback's filter for containers of Jakarta Servlet 6, such as Tomcat 10.1 and Spring Boot 3. */
package switchback.servlet;
